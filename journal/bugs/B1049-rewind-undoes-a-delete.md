# B1049: a rewind brings back a key that a client deleted while it ran, and exits 0

- **Status.** Open. No fix has been built.
- **Found by** outside testing of the operator's tools.
- **Shows as** 90 of 100 sessions that are back, though clients sent `DEL` for them after the rewind had begun to write. A bad deploy had deleted them, so each `DEL` answered 0. The rewind names none of them.
- **Promise.** docs/archive.md: "A key that a client writes during the rewind keeps that write", and "Exit 0 means that everything was done". One can hold that a `DEL` which finds nothing is no write, but a client that logs out cannot tell.
- **Cause.** `Watch` in `crates/transfer/src/rewind/watch.rs` learns of clients' writes from the log, and a `DEL` of an absent key leaves no record there.
- **Script.** `rewind_undoes_a_delete`. It showed in 2 runs of 2. The control, which sets each key before it deletes it, passes.
- **What a fix needs.** An owner could log a tombstone for such a `DEL` while a rewind reads its log. But an heir knows of no rewind until it is asked, the feed would print those deletes, and an `HDEL` of a missing field would still leave no trace.
  Counting every command that changes nothing would let one `BLPOP` bar its key for ever. So commands must say that they meant to remove something, and a rewind must learn of each move. [B972](B972-expiry-bars-a-rewind.md) needs the same path.
