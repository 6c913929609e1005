# B1004: one slow write through a gateway makes its writes of other partitions wait, and then fail

- **Status.** Open. 0.4.0 has it too. No answer is wrong, and no data is lost.
- **Found by** outside testing of the core.
- **Shows as** waits of 4.2 s, and `TRYAGAIN timed out waiting for the key's partition`, with no fault. A script takes 10 to 13 s, since it reads 3,000 cold keys from a pool that is 2 ms away.
  Meanwhile another client of the same gateway increments a key of another partition. Its writes stop after a few seconds, and 619 to 927 fail. If the script goes through a second gateway, none waits over 0.2 s.
  By the code it takes about 45,000 writes with short replies in one partition, or about 4,600 with replies of 1 KB, such as pops. A script that deletes a backlog can take a minute, and so can any write that waits behind it.
- **Promise.** docs/commands.md: "A long command does not block its node. Only requests for its own keys wait for it". docs/gateway.md: `TRYAGAIN` comes when no node serves a key for 3 s.
- **Cause.** A channel acknowledges receipts by one number, `answered_below` (crates/front/src/channel/numbers.rs), which covers all of that owner's partitions. One unanswered write holds it back, so no later receipt is dropped anywhere.
  At 1.5 MiB a partition's ledger is crowded. `Ledger::admits` (crates/store/src/receipts/ledger.rs) then holds each write whose number is far ahead of that mark, which by now is every write.
  That wait counts against the job's patience, so after 2 s `refuse_overdue` refuses it. By the code, that also refuses whatever else waits in the partition. Room returns only as receipts become 10 s old.
- **Script.** `slow_write_stops_other_partitions.py`. It showed in 3 runs of 3, and in 1 of 1 on 0.4.0. The control passed 2 of 2.
- **Suggested fix.** Let an acknowledgement name the few numbers below it that are still unanswered. Or give each partition of a channel its own sender, so that a slow write holds back only that partition's receipts.
