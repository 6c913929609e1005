# B49 (K11): a leaver that waited 5 s for its turn dropped all its keys

- **Found by** full-size evenings, and then by sending many nodes away at once from a slow pool, and from one with full links.
- **Showed as** 260 failed requests and waits of 22 s when six nodes of eight left on full links of 10 Mbit. At full size 307,000 failed.
- **Cause.** A leaver could not tell a queue from a fault. After 5 s with no move it released everything, and after 20 s it stopped serving whatever was left.
  Released partitions were taken all at once, which filled the links and starved the other leavers.
- **Fix.** While any node stays, a leaver serves until each partition has moved, with no time limit. It releases only while nobody stays, and gives up only
  after 10 s in which it could serve nothing. That rule needs moves that always end, so:
  - A worker receives two partitions at a time at first, one more after each quick move, and one fewer after each slow one.
  - A move is slow only if it also took half as long again as the quickest. A distant pool needs many moves at once, and a narrow link few.
  - A receiver's largest window grows with what it has yet to receive, as a giver's did.
  - Each time that moves are withdrawn for lack of time, the next get twice as long. At a fixed 3 s, a large partition on a narrow link never moved.
  - A check of copies gives way to a handover.
  - A node lingers for its clients from when its last thread has handed over.
- **Options.** A limit just under the supervisor's would keep "exits within 90 s". But at that moment a leaver can only do what a kill does, and with no
  supervisor it would fail requests for nothing. Taking leavers in turn is not needed once waiting is harmless.
- **Costs.** A leave has no upper bound. One whose partitions nobody can take stays until a second signal, and says so every 20 s. The units and manifests now allow 300 s.
- **Afterwards** 22 nodes of 24 left a slow pool with no failure, in 4 runs of 4. On full links the six left in 12 to over 20 s, and 4 runs of 8 had no failure, with waits of up to 2.5 s.
- **What was left.** The other four had 36 to 98 failed requests, with waits of up to 6.3 s, on cores that other clusters shared. Most met a closed connection, which was
  [B164](B164-receiver-sends-clients-back.md). In one run six writes got "timed out waiting for memory nodes that keep answering", as the same load had before any node left.
  That is a write which full links kept from being saved for 2 s. It was in none of the runs that traced B164.
- **Later.** With B164 and B165 fixed, the script passed 7 runs of 7, and then failed 2 of 10 on a busy machine, with 32 and 130 failed requests. Those were not traced.
  The planner's windows and time limits have since given way to [receivers that set the pace](../receivers-set-the-pace.md). The script has passed two runs since, which proves little.
- **Tests.** `a_leaver_keeps_each_partition_until_a_slow_receiver_has_it` in `tenure-sim`; `a_slow_move_is_neither_withdrawn_nor_joined_by_more` and `intake::tests` in `tenure-control`.

## A check that never ended

The script could no longer set its scene: after a memory node restarted with a link of 10 Mbit, 171 partitions of 256 stayed unchecked for over 90 s. The checks made
the node lag, gave up because it lagged, and began again from nothing. A check now gives up only if a cycle is waiting for it, or the node is out of service. The same took 18 s.
The drill `lagging-check` tests it: 20 seeds of 20 failed under the earlier rule, and none of 400 under this one.

## K20 was not reproduced

Three more tries on 0.3.0 froze a draining memory node of six, a keeper among them, 0.15 to 1.2 s into the drain, and sent five of eight compute nodes away 0.1 to 8 s later.
No request failed, with or without this fix. K20's leavers ran out of time, which they no longer do. Why its receivers marked their partitions is still not known.
