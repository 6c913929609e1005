# B237: a `WATCH` that got `CROSSSLOT` did not spoil its transaction

- **Found by** outside testing of gateways and client libraries.
- **Showed as** a commit although a key that the client had asked to watch was changed.
- **Cause.** That error returned before the failure was noted. So did `NOPERM` and a wrong number of arguments. And a first `WATCH` that failed spoiled only its own pipeline, on the guess that the program had read the error.
- **Fix.** S71: any failed `WATCH` spoils the next `EXEC`. `MOVED` keeps the shorter effect, because the connection refuses that slot from then on, and a pool uses it for other slots.
- **Test.** `serving::transactions::a_transaction_behind_a_watch_that_failed_does_not_run`, whose last case had asserted the guess, and the drill `careless-clients`.
- **Cost.** A pooled connection whose `WATCH` failed gives its next transaction one null. [B391](B391-refused-watch-spoils-a-pool.md) narrows that.
