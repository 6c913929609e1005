# B173: joins and leaves on slow, busy links fail requests

- **Status.** Open. It showed in 2 runs of 3 on `aeddc4e`, and in the one on `befe4a7`. It was not tried on 0.3.0.
- **Found by** aiming a checked load at the fixes of [B164](B164-receiver-sends-clients-back.md) and B165.
- **Shows as** `TRYAGAIN`, closed connections and `UNKNOWN ... may yet be`, with no fault. Memory nodes have links of 5 Mbit and 20 ms, and four compute nodes join and five leave in 30 s.
  Of about 10,000 background requests, 61, 0, 57 and 89 failed. The longest waits were 17.5, 3.2, 5.0 and 5.2 s. No write was lost, reordered or applied twice.
- **Control.** With no join or leave, the same load had no error on either build, and waited 0.9 s at most.
- **Promise.** Joins and leaves cause no error, and keys wait 5 s at most (`docs/promises.md`).
- **Cause.** Not traced. The logs of one run show memory nodes taken for lagging, planners resigning every few seconds as "stuck", and many handovers that "timed out waiting for an offer".
  Two leavers were still there after 30 s. It may be what is left of [B49](B49-leaver-drops-its-keys.md): moves fill links that the load alone nearly fills.
- **To try.** Fewer moves at once while memory nodes lag.
- **Command.** In `tests/known-bugs`, `python3 -m loads.slow_moves BINARY seed=3 pool=--bandwidth=5Mbit,--delay=20ms ballast=50000 threads=2 gap=6`. Read its counts: it fails only for wrong answers.
  The control is `events=none gap=25`.
