# B99: after a join, ioredis's transactions with a script committed half

- **Found by** running default ioredis through a join, after the fix of [B29](B29-multi-runs-early.md).
- **Showed as** `NOSCRIPT` inside `EXEC` for a `defineCommand` script, with the transaction's other writes applied, again and again.
- **Cause.** That fix kept a queued `EVAL`'s script only if its transaction ran. ioredis sends the text once on each connection, and that once had got `MOVED`.
- **Fix.** An `EXEC` that watches nothing leaves its `EVAL`s' scripts before it is routed, as a lone `EVAL` does. A discarded, aborted or null one leaves none, as in Valkey,
  except for ioredis and iovalkey, whose scripts are kept when they are queued.
- **Not changed.** An `EVALSHA` of an unknown script fails alone inside `EXEC`, as in Valkey.
- **Test.** `serving::transactions::a_script_that_is_sent_once_outlives_a_transaction_that_did_not_run`.
