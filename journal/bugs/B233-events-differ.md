# B233: Twenty cases have false or missing events

- **Found by** outside testing of messages, beside Valkey 9.1.
- **Cause.** One function guessed events from a command's name and from which keys it had stored. A flush was ordinary `DEL`s, and the store knew one kind of expiry.
- **Fix.** S88: handlers name their events, and a collection cannot be stored without saying which. That also brought `new`, `xgroup-createconsumer`, `XADD`'s `xtrim` and `HSETEX`'s `hexpire`.
  The store tells a key's end from its fields', and tidying has `hexpired`.
- **Flushes.** Their `DEL`s end with one of the cluster's own keys. (It was first at the start, but a front reads a write's first key to learn that it has ended.) A new command or a flag in the order would be plainer, but an owner of 65813d0e would refuse those. It takes this one for an absent key, and still makes its `del` events.
- **Tests.** `tenure-conformance`'s `valkey` now compares the events of about 64,000 random commands, which cover every keyed command shared with Valkey. `applications::events` in `serving` has flushes and fields.
- **Cost.** With the classes `g`, `h` or `n` and a subscriber, an overwrite reads its key first, as it did with `x`.
- **Left.** The class `m`, of reads that miss, still has no events.
