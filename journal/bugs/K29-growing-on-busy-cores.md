Status: open.

# K29: a fleet that grows on busy cores keeps clients waiting over 5 s

- **Found by** an outside generator, as 24 nodes became 96 on 16 cores.
- **Traced** at a smaller size: 8 nodes became 32 on two saturated cores at 40,000 requests a second, and two were killed. Each figure is one run.
- **Two faults were mended.** A worker reread a partition's seats in a loop while it took or gave it ([B53](B53-storm-of-seat-reads.md)). And a receiver withdrew its offer just as a late giver accepted it,
  so that it had to take the partition over: 11 times. An offer now stands for up to 5 s, and for 2 s after the plan has changed.
- **No gain was measured.** The longest wait was 5.6 s before, and 7.9 s with all of that but the last 2 s, which still left 5 such takeovers. No request failed, and no live owner was deposed.
- **The next suspect.** Both runs logged about 400 times that a memory node lagged, with nothing wrong but a want of CPU. Each such verdict can cut runs, which a pool of one copy never does.
