# An independent check of recorded requests, at 9cc010f9

The fixes of B456, B484, B488, B491 and the rest of B463 came after it.

Five runs, 295 s of load in all, on one machine: 3 memory nodes (two copies, on disk), 3 compute nodes and 3 gateways; clients on gateways, the cluster port and the any-key port. The checker is outside testing's `ledger`; the last two runs add a second, for messages, queues and `TIME`. Both pass on Valkey. Of planted faults, ledger found 100 of 100 of five kinds, and 10 of 20 missed watches.

**Answers.** 1,471,990 checked against the model (a scan or a command over several slots counts once a key): 543,652 acknowledged writes, 14,596 watched commits, 318,453 in numbered databases. Also 8,948 refused writes and 5,200 of unknown outcome. The second checker had 205,667 more answers, 215,300 messages and 25,746 events delivered, 17,667 jobs taken.

**Faults** (m- memory node, g- gateway, otherwise compute node): cut 5, cut-front 11, cut-pool 6, delay-front 2, delay-pool 3, freeze 12, freeze-kill 2, g-freeze 15, g-kill 13, g-leave 18, kill 25, leave 4, m-cut 11, m-empty 5, m-freeze 13, m-kill 10, m-old 4, replace 5, restart 4, sever 25, stutter 16, in all 209. Leavers were killed if still there after 12 to 45 s.

**Checked, no breach:** P1, P2, P4 (longest wait 1.99 s), P5, P14-P17 (no power loss), P32-P38, P43, P71, P80, P81, P84, P86, P91, P92 and P95 (scans, not flushes), P137, P183, P184, P187, P188, P190, P191, P194, P197, P199, P203, P205 (lower bound), P207, P208, P209 (scans), and P204's "after it is saved". All 4,179 groups of keys had a valid order, and tenure check passed after each run.

**One find, and P202 is undecided.** Both runs with messages had missed deliveries, 11 in all. Three were of transactions that said so, which is allowed. In eight, UNSUBSCRIBE was answered without a message that had been acknowledged before it was sent; five of those were scripts', which may be B455. Whether those subscribers were then disconnected was not recorded. A script with a plain PUBLISH and a stalled link repeats the confirmation, 3 of 3, and its control passes ([B493](bugs/B493-unsubscribe-hides-a-gap.md)). That breaks the rule for UNSUBSCRIBE in docs/messaging.md.

**Not exercised or judged:** wrong clocks (P72-P76), relays (P40, P59, P60), full pools, flushes, one copy, memory nodes joining or leaving, P39, P52, P53, P186, P193, P198, P200, P201, P206.
**A clients' record cannot show:** no copying (P3, P66-P69), scale (P6-P9), design (P10-P13), disks' internals (P19-P31), resource bounds, tools, status, security and deployment (P122-P182, but for P137).

## Three leads, followed later

Each was seen in one run, whose record was not kept. So these are causes that give the same signs.

- Scripts that use `PUBLISH`'s result were refused 165 times in 32 s, some with no fault active. A pause had [wedged a node's lane](bugs/B530-paused-node-wedges-lane.md) for good, and counts go down that lane.
- A script counted 5 subscribers, and its message missed one that stayed 6 s longer, after a pause of 0.4 s. That is the same bug: the message was owed, and never left.
- An `SPUBLISH` returned 0 during a compute node's pause, and a confirmed subscriber missed it. An heir knows no subscribers, so 0 is right if they are then disconnected (S35). But `UNSUBSCRIBE` could hide that: causes 2 and 4 of [B493](bugs/B493-unsubscribe-hides-a-gap.md).

## The outside scripts of B1 to B186

They ran once on the same commit, and 108 of 119 passed. B56, with auto-pipelining, and B57 showed; both are known issues.
Nine failed in their set-up: B1's three lack `nft`, B20's four could not begin their watch, B52's saw no relay, and B72's ran out of time on two cores. The last three kinds were not traced.
