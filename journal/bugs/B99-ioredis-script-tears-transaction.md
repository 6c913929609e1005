Status: fixed. [The cause and the fix](B99-script-lost-to-a-redirect.md) have their own page. It showed in 3 runs of 3 on `8dd6fd5`, and not on 0.3.0 (2 runs).

# B99: after a join, ioredis's transactions with a script are applied in part

- **Found by** reading the fix of [B29](B29-multi-runs-early.md) against the way that ioredis 6.2.0 sends scripts.
- **Showed as** `NOSCRIPT` inside 20 of 20 committed transactions of an `INCR` and a `defineCommand` script. One counter reached 20, and the other was never made. The client did not recover.
- **Promise.** "Joins and leaves give these libraries no errors" (`docs/clients.md`).
- **Cause.** ioredis sends a script's text once on each connection, and then only its name. It does not answer `NOSCRIPT` inside a transaction. If that first `EVAL` is queued and its `EXEC` gets `MOVED`,
  the node keeps no script (`script_changes.rs`). By the code, so it is after `TRYAGAIN` and `UNKNOWN`. Valkey keeps none either, but its slots seldom move. It was not tried on a Valkey cluster.
- **Suggested fix.** Keep the text of a queued `EVAL` when `EXEC` is refused or in doubt, as for one outside a transaction.
- **Test.** `tests/known-bugs/run BINARY B99` (`ioredis_script_tears_transaction`).
