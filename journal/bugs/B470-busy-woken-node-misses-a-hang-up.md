# B470, B505: A node that woke to much work put an old value back

- **Found by** a developer, who ran `a_node_that_nobody_replaced_finds_a_hang_up_behind_a_long_pipeline` on a starved core.
- **Showed.** A client sent a long pipeline to a paused node, hung up, and wrote the key elsewhere. The node woke and forwarded the old writes. Beside another client's slow requests that needs no starvation.
- **Cause.** [B3](B03-woken-node-replays.md)'s look for hang-ups assumed a quick node in two ways. It chose connections by what the node had already done with them, and so missed one whose first write awaited its visit.
  And after 1 s it let the writes go, even if the node itself had been too slow to reach the hang-up.
- **Fix.** A connection counts while it awaits that visit, and by the bytes in its socket too. If the second runs out, one that the node fell behind on is taken to have given up.
- **Test.** `a_node_that_wakes_to_much_work_runs_no_write_that_has_a_hang_up_behind_it` failed 3 runs of 3 before, and none of 24 on busy cores after.
- **Cost.** Such a client gets `TRYAGAIN` and a closed connection even if it is still there. Each look makes a system call for each held connection.
- **Not covered.** A gateway's pauses refuse nothing (S44), so it still goes on after the second. That was not tried.

**The rest.** An attempt to break the fix found that old writes still land if the half-closed pipeline begins with requests that write nothing. By reading, `blocked_connections` misses a connection that has run one of those and awaits its next visit.
One fix was tried: mark every other connection that has a backlog, and let its next write wait up to 1 s until that has been read.
On idle cores it saved six keys of six. On busy ones the script still failed 15 runs of 20, and 9 of 13 with earlier and broader marks. That leak was not traced, so the change was left out.

It also showed at a gateway (B505), and the test above failed on busy cores. The cause was that the write's wait ended after 3 ms with no new bytes, or after 50 ms. On a busy front, both measure only the front.
[One search](../giving-up.md#a-hang-up-behind-a-backlog) now ends by the state of the socket (S146), at gateways too.
Its tests are the one above, `hang_up_behind_other_requests`, and the drill `given-up-writes`, which catches the sabotage `S146`.
