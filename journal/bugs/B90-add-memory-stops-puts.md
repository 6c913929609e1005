Status: open. It showed in 2 runs of 2 on `ffdd02a`, and not on 0.3.0 (1 run), so it is a regression. On `229d74a` it showed in 2 runs of 3, and in 1 of the 2 that used the script here.

# B90: adding a memory node on a second host stops puts

- **Found by** testing the fixes for hosts and zones, on real processes.
- **Steps.** Make a pool of three memory nodes of 48 MiB on 127.0.0.1. Store 48,000 values of 1,000 bytes, and overwrite them all, which works. Run `add-memory` for a fourth of 48 MiB on 127.0.0.2, and overwrite them twice more.
- **Showed as** `OOM` for those overwrites. With the fourth node on the first host there was none (1 run).
- **Cause.** Once there are two hosts, each needs a copy of what is written, so the smaller host bounds the pool. That follows from the documented rule for capacity, but nothing warns of it.
- **Suggested fix.** Let `add-memory` refuse a node that would shrink the pool below what it holds, and say how much the new host needs.
- **Test.** `tests/known-bugs/run BINARY B90` (`add_memory_stops_puts`, which needs luck).
