# B173: joins and leaves on slow, busy links fail requests

- **Status.** Partly fixed: of the last five runs, four had no failure and no wait over 1.7 s, and one had 44 that were not traced. At first it showed in 2 runs of 3 on `aeddc4e`, and in the one on `befe4a7`. It was not tried on 0.3.0.
- **Found by** aiming a checked load at the fixes of [B164](B164-receiver-sends-clients-back.md) and B165.
- **Shows as** `TRYAGAIN`, closed connections and `UNKNOWN ... may yet be`, with no fault. Memory nodes have links of 5 Mbit and 20 ms, and four compute nodes join and five leave in 30 s.
  Of about 10,000 background requests, 61, 0, 57 and 89 failed. The longest waits were 17.5, 3.2, 5.0 and 5.2 s. No write was lost, reordered or applied twice.
- **Control.** With no join or leave, the same load had no error on either build, and waited 0.9 s at most.
- **Promise.** Joins and leaves cause no error, and keys wait 5 s at most (`docs/promises.md`).
- **Causes.** Moves read the log again while their keys waited; a partition could be left with no owner; and the control plane's reads and reserve lists took about half of each link.
  [The fix, step by step](../receivers-set-the-pace.md#what-each-step-did-for-b173).
- **Wrong guess.** That fewer moves at once would be enough. With one to each receiver it still failed.
- **With M6,** which keeps slots from coming back, two runs of five still had errors or long waits: 13 and 26, on a busy machine. They were not traced. So returning slots are probably not the whole cause.
- **Script.** `tests/known-bugs/run BINARY B173`.
