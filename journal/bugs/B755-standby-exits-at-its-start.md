# B755: `tenure standby` exited 1 within seconds of its start

- **Status.** Open, and not traced. No wrong answer came of it, and its unit starts it again.
- **Found by** the load `delays` with seed 211, on the release's build. One of its two processes had exited 1 about ten seconds after it began. Its log was not kept. Two more runs of that seed, and five of others, did not show it.
- **Promise.** It goes on after any break.
- **Likely cause, by reading.** That seed's first fault kills one of the standby's compute nodes just as the process starts. `Cluster::open` sends its first few commands once, with no retry if that connection breaks.
  The other tools open a cluster in the same way.
- **Script.** None of its own. `KEEP_LOGS=1 python3 -m loads.delays BINARY 211` keeps the log.
