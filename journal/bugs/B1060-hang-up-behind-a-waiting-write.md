# B1060: a hang-up was not looked for behind a write that had already been taken

- **Found by** an outside reading of the journal. 15 such writes had once landed late under load, with 4 MB of `GET`s behind each.
- **Showed.** A client sent a write that stalled on its way to its owner, and 12 MB behind it. It closed, and wrote the key at the owner. Its front then vouched for it, and the key went back.
- **Cause.** The search (S146) holds only writes that have yet to be taken, or that a pause finds under way. The close stayed in the client's kernel, and no reply was sent that would have drawn a reset.
- **Fix.** S301: a connection that has written, and has had no answer for 50 ms, is read ahead within the searches' budget.
- **The same mistake elsewhere.** A connection that was visited just as the door opened got only the brief search. That is from the code, and has no test.
  After a pause, a socket that held under 32 KiB was not searched. The simulator's smallest windows showed that.
- **Tests.** `given_up::late::a_hang_up_is_found_behind_megabytes_that_wait_for_a_forwarded_write`, and the sabotages `S301` and `S280`.
