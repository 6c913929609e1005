# B17: a woken node's stale `TIME` made `import` drop live keys

- **Found by** stopping a node's clocks through a pause of 20 s during an import.
- **Cause.** `TIME` was answered with no confirmation. The import took the difference for skew between the two stores, and moved deadlines back by the pause.
- **Fix.** `TIME` waits for a memory node's clock, as in [B27](B27-woken-machine-serves-expired.md), and gives `TRYAGAIN` if none answers in 2 s.
- **Elsewhere.** A pause between the import's readings of the two clocks also passed for skew, in the other direction. If they are over a second apart, it reads the batch again.
- **Test.** `audit::clocks::a_woken_machine_goes_by_no_time_from_before_its_pause`, which fails on 0.3.0.
