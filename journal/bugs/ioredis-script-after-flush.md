# ioredis reported `NOSCRIPT` after a flush during a move

- **Found by** a review of changed tests: `check_locks.py` had been made to wait 8 s for the slots to stand still before its `SCRIPT FLUSH`.
- **Cause,** by its source. ioredis sends a script's text once on each connection, and answers only one `NOSCRIPT` for a command. If the resend goes to another node, that one has forgotten the script too.
  Inside a transaction it answers none, and the other commands commit.
- **Fix.** A node keeps the latest 500 scripts that ioredis has sent apart from those that a flush clears. When ioredis names one, it comes back, just as if it had been sent again. The test's wait is gone.
- **Cost.** ioredis gets no `NOSCRIPT` for a flushed script that any ioredis had sent by `EVAL`. They can take up to 32 MiB.
- **Test.** `serving::libraries::a_flush_does_not_take_a_script_from_a_client_that_sends_it_once`, which fails without the fix.
- **Not reproduced** with the real library: without the fix or the wait, four runs of `check_locks.py` passed, as did two runs of 60 flushes through three joins.
