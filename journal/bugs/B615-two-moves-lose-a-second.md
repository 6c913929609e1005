# B615: two quick moves left a second uncovered

**Found** by `archivers_that_are_doubled_and_killed_lose_nothing_while_nodes_fail`, in 3 of 9 runs on busy cores. No answer was wrong: the archive recorded the hole, and a rewind to that second was refused.

**Cause.** A takeover was followed by a move before the archiver had asked the heir. The third owner could not tell who had written the first one's last batches, so it gave them no time.

**Fixed** by H13, in [the archive's journal](../archive.md#two-quick-moves), which also says what remains. The simulator's drill `history` moves a partition twice between two requests.
