# B410: a declared clone that shares a memory node harmed its original

**Found by** running [B209](B209-a-copy-ruins-its-original.md)'s case again, on an overloaded machine.

**How it showed.** In one run of five the original gave one wrong answer, and one key was wrong or unreadable after the remedy. Before [B437](B437-served-after-a-fork-was-found.md)'s fix, one run of four called four partitions damaged.

Once it was traced, a script lost 9 of 40 acknowledged writes, for good.

**Cause.** C26 had an heir look for moves only if two trusted seats did not stand for the newest root. But a clone's heir adopts the original's root from the shared seat, and its first root inherits the boots that this admits.
For one sync, the clone's root is trusted by the original's own seats. An heir of the original that looked then took it, and with it the clone's end of the log.
The simulator missed that because its shared member was the last seat, whose root is written after the other boots have been admitted.

**Fix.**

- C46: every new owner reads the directory beside each seat, whatever it trusts. That read shares a round trip with its second look.
- C45: a process tries the addresses that a disk has, before it tells that disk of moves. So a clone that can reach its original stops, and the original goes on serving.
- C45: moves are told by one CAS, and learnt together. By the code, the original could pass the first on to its own disks as a lone move.
- Where two members have moved, a disk is not used until it has been compared with what the worker saw. A time-out used to skip that.

**Tests.** The guards `clone_shares_a_node`, with and without `--apart`; `a_clones_worker_that_can_reach_the_original_stops_before_it_writes_to_their_shared_member`; and the sabotages `C45` and `C46`.

**Cost.** A change of owners reads 256 bytes for each member from each seat. A member that missed two moves is first used up to 2 s later, if the old hosts are silent.

**Leads.** Both need a clone that cannot reach its original's disks, and neither was seen to give a wrong value.
If the shared member is a keeper, the original's clients can be led to the clone's compute node until one of the two stops. If two members are shared, by the code the clone can free segments that have both copies there.
