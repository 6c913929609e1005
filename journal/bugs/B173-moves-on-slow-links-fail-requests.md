# B173: joins and leaves on slow, busy links fail requests

- **Status.** Open, and partly fixed: it showed in 3 of the last 10 runs. At first it showed in 2 runs of 3 on `aeddc4e`, and in the one on `befe4a7`. It was not tried on 0.3.0.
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

## What is left is mostly slots that come back

Four failing runs of 17 were traced, with two clusters at a time on four cores. In all four, requests were lost to a connection that had [redirected a slot which then came back](../refusals-are-final.md). Its client shares it among 64 tasks, and so
never fell quiet for 100 ms. After 0.4 s it was cut short, and what it sent from then on was dropped: 5 to 27 requests a run. The slow pool matters because it keeps such a client trickling.

- **A slot now comes back for balance only if the imbalance does harm.** But the script leaves only two workers for a moment, and both have redirected some of the slots. It showed in 1 run of 7 before, and 3 of 10 after. So no gain was shown.
- **The node now closes its sending half behind the last reply,** where it went on dropping requests for 100 to 125 ms. It still drops those that come while it waits for the pool's last answers.
- **Not built: redirecting those by way of another node.** A library that sends unanswered requests again could then overtake them.
- **Not built: withholding replies until the client stops.** That outlasts a tuned client's time-out, and it would send executed writes again.
- **Not built: `ASK` to a node that forwards.** The connection would never need to close. But its returned slots would cost three times as much for as long as it lived.

In one run, a partition was also unserved for over 3 s during its move to a joiner, and 11 requests got `TRYAGAIN`. That was not traced.
