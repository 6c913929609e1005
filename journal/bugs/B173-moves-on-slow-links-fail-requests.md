# B173: joins and leaves on slow, busy links fail requests

- **Status.** Open, and partly fixed: it showed in 1 of the last 10 runs, by [a cause that is not in moves](#three-causes). At first it showed in 2 runs of 3 on `aeddc4e`, and in the one on `befe4a7`. It was not tried on 0.3.0.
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

## Three causes

All runs were of the dev profile, two at a time on four cores of a busy machine.

| Build | Runs that failed | Longest waits of the others, s |
|---|---|---|
| Before | 3 of 10 | |
| M11 | 1 of 6 | 1.0 to 2.0 |
| M11 and M12 | 1 of 10 | 0.7 to 1.6 |

**A shared connection needs about ten answers' time to fall quiet (M11).** Its tasks come to it one by one, and the 50 ms for which replies were withheld were less than one answer. Slow answers now lengthen both that and the
0.4 s, by 1.6 s at most, and requests are taken until the last answer has come. Nothing changes on a pool that answers within 25 ms. The cost is that a client which never stops waits 2 s on a slow pool before it is cut, and
one with a shorter time-out is left in doubt about its writes. Of the libraries in the manual, those that resend after a time-out either use pools, which are quiet at once, or are never closed for this reason.
Holding requests unrun would only move that doubt to the end of the wait. The test is `a_shared_connection_loses_nothing_when_a_slot_comes_back_on_a_slow_pool`.

**An offer was accepted just as it was withdrawn (M12).** That was the wait of over 3 s. The receiver began to leave, so the plan withdrew its move. It kept the offer standing for 2 s for a late giver's sake, and then
withdrew it and left at once, which only put the same race off. The seats named a worker that did not serve, and its takeover took 2.5 s on those links. It now withdraws first and watches afterwards.
Having the giver claim the offer by a CAS would end the race altogether, at one more commit a move and a new state in the pool. The drill `talkative-giver` tests it.

**Still open: lag verdicts in turn.** In the last failure one worker found each of the three memory nodes lagging within 2 s, just after two processes had started. Writes then got
`TRYAGAIN timed out waiting for memory nodes that keep answering`: by the code, each verdict ends an append's try, and tries go on for 1 s. No move was under way. [B49](B49-leaver-drops-its-keys.md) has met it with no event too.
