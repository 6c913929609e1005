# B810: a nearly empty pool once answered `OOM`

- **Status.** Open, and not traced. Nothing was lost, and the write was refused whole.
- **Found by** the control of [B529](B529-full-pool-refuses-expire.md)'s outside script, on the release's build. It writes 200 values of 20 KB to three memory nodes of 96 MiB, gives 100 of them deadlines, and writes one more.
- **Shows as** `OOM` for that last write, while `tenure status` had just said that all was well. That was one run of 22. It took 15 s where the others took 7, beside a build and other loads on the same disk. Its logs were not kept.
- **Tried.** Nine runs each of 3d9c672b and 513b6629 passed. Stopping two or three memory nodes for up to 3.5 s at a time gave only `TRYAGAIN` and `UNKNOWN`, in two runs. Four more of those ended early, on a closed connection.
- **A guess.** It is what remains of [B144](B144-slow-pool-blamed-on-space.md): a wait for a slow disk is taken for a shortage.
