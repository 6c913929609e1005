# B582: a slow network hid a pipeline's age

Every release has it. It was seen only in the simulator.

- **Found by** the scene that was written for [B580](B580-forwarded-write-lands-late.md), in 12 seeds of 1,500.
- **What happened.** A pipeline took 200 ms to arrive, with no gap of 150 ms. One gap fell just between two requests, with all before it answered, so the front took the rest for a new pipeline.
  Two excuses then applied. The client's close passed for a half-close (S20), and its write was too young to be doubted (S22). Held up briefly, it replaced one that the client had made since.
- **Cause.** Both excuses rested on a guess at when a pipeline began. A client that awaits each reply sends the same bytes at the same times.
- **Fix.** Only a connection's first 40 ms excuse a hang-up, and a connection's age is known (S145). A young write is doubted like any other if its key has been written since its front last heard the owner.
  Youth now only spares it the further margin of 50 ms, on which no promise rests.
- **Cost.** A half-close on an older connection refuses the writes that have not started. Writes of one key that race through different fronts take a word's round trip, and hold the key meanwhile. A word took two, and S280 makes it one.
- **Test.** The scene `time_out_on_a_slow_link` of the drill `given-up-writes`. With `S20.later` it fails by the eighth seed, and with `S22.young` by the fifth. B580's scene has its split and late packets back. 703 seeds pass.
  `a_half_close_is_timed_from_its_own_pipeline` asked for the unsafe excuse. Its replacement sends the same bytes, and asks for `TRYAGAIN` and no write.
  The sabotage `S22.age` is gone, since a wrong age now loses nothing.

| Other cures | Why not |
|---|---|
| Trust youth on a connection that has never pipelined | A slow link can deliver a pipeline one request at a time. |
| Run an excused write unless another connection has written its key | An owner knows writers by their front. It would also need a new check of local writes. |
| Doubt every write with the whole margin | By arithmetic, over a third of the main mix's writes through gateways would be doubted. |

**Wrong guess.** That the close had been a late packet. Without late packets as many seeds failed.
