# B1131: a half-closed write is refused for commands that write none of its keys

- **Status.** Open, and in the manual's list. No answer is wrong. 0.5.0 ran these writes if they were young.
- **Found by** outside testing of [the new rule](../giving-up-by-order.md).
- **Shows as** `TRYAGAIN` for one half-closed `SET`, after another client's `COPY` from its key, transaction that only reads it, `FLUSHDB` of another database, or `EVAL` in its numbered database.
- **Cause.** An order that writes any key marks all of its keys. A script marks its slot, and a flush's scan does not name its database.
- **Not tried.** Marking only the keys that an order may write. A script that changes nothing must still count, as a `DEL` of an absent key does.
