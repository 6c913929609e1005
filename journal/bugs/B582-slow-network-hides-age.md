# B582: a slow network can hide a pipeline's age

**Open.** Every release has it. It has been seen only in the simulator.

- **Found by** the scene that was written for [B580](B580-forwarded-write-lands-late.md), in 12 seeds of 1,500.
- **What happens.** A pipeline takes 200 ms to arrive, with no gap of 150 ms. One gap falls just between two requests, in its last 40 ms, and all before it are answered. The front takes the rest for a new pipeline.
  The client's close then arrives at once, and passes for a half-close, so the write has 100 ms to start. If it is held up for that long, it replaces one that the client has made since.
- **Why it stays.** A program that streams writes and then half-closes sends the same bytes at the same times, and expects its last write to run. And the link must delay the pipeline by 160 ms, but not the close behind it. One that delays both is already against [an assumption](../../docs/promises.md#assumptions).
- **A cure that is not built.** Run an excused write only if no other connection has written its key since the hang-up. An owner knows writers by their front, and not by their connection. Forwarded writes could then never count as young (S22).
- **The test.** The scene stands for a front that is behind its socket, so it now runs without split or late packets. Removing `is_steady` from it shows this bug.
- **Wrong guess.** That the close had been a late packet. Without late packets as many seeds failed.
