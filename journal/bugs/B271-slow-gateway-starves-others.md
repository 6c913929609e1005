# B271: One gateway on a slow link makes a node's other readers wait 15 s

- **Found by** outside testing of 65813d0e, under stress.
- **Showed.** While 1,000 clients read 100 KB each through a gateway whose link carried 4 MB/s, another client's read of 1 KiB waited 15 s.
- **Cause.** All callers' unwritten replies counted against one outlet, which then shut for everyone.
- **Fix.** S110: [each caller has a share](../callers-shares.md). The other client now waited at most 0.15 s.
- **Test.** `a_gateway_that_reads_slowly_holds_up_no_other_user_of_its_key`; the drill `slow-callers`, and its sabotage S110.
- **Cost.** A request that finds its caller's share full is executed twice.
- **Left.** One reply of over 48 MiB still shuts the outlet for long replies until it has left: `huge_reply_holds_others` waited 14 s. A write or a script that waits for its share keeps its keys meanwhile.
