# B189: through a gateway, a lost read saw a script that was pipelined behind it

- **Status.** Fixed before any release.
- **Found by** an outside check, which looked for all code that goes by a script's declared keys.
- **Showed as** `GET k` giving the value that a later `EVAL` of its connection wrote, when the script did not declare `k`, the answers were lost and the owner died.
- **Cause.** S25 matched reads and writes by declared keys. Undeclared keys (S33) were built at the same time. An `EVAL_RO` ahead of a write had the same fault.
- **Fix.** A script on either side shares every key of its slot. Reads are now listed by session and slot, and a write compares keys only within that list.
- **Option, on paper.** Every write could carry all reads of its slot. But a numbered database is one slot, so each of its writes would save other keys' values in its receipt.
- **Tests.** `a_read_whose_answer_a_gateway_loses_sees_no_write_behind_it…`, with real processes, and `a_script_shares_every_key_of_its_slot`.
