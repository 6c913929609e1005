# B29: `TIME` and `SCRIPT` in a transaction ran when they were queued

- **Found by** reading the request path, and comparing with Valkey.
- **Cause.** Commands with no key were answered at once, and the answer was kept for `EXEC`. `EVAL` likewise entered the node's scripts when queued.
- **Fix.** The queue holds only requests. `TIME` is a step of the transaction, at the same instant as its other steps. `SCRIPT` is answered at `EXEC` from a copy of the node's scripts, and
  changes the real ones only once the transaction has committed, since a watch or a redirect may still stop it. Text is still compiled when queued, which shows nothing, and keeps `EXEC` short.
- **The first fix** made that copy only for `SCRIPT`, so an `EVAL` whose watch failed still left its script. Comparing 108 transactions with Valkey's found it.
- **Costs.** The protocol between compute nodes has a new step.
- **Test.** `serving::transactions::nothing_in_a_transaction_runs_before_exec_or_without_it`, which fails on 0.3.0.
