# B463: a write that waited for its database's note undid a later one

- **Found by** outside testing of B226's fix.
- **Showed as** an acknowledged `SET` that was overwritten by one whose client had closed, while the catalog's node was frozen.
- **Cause.** That new wait was outside S20's rule for held writes, so an early close passed for a half-close throughout.
- **Fix.** After a wait of 100 ms, a client that has hung up counts as having given up. So does one whose backlog cannot be read to its end (B488).
- **Test.** The guard `write_awaiting_note_lands_late`.
- **Cost.** A client that only half-closes before so long a wait has its writes refused.
- **The same mistake** was in a long check of a user's rights (S91), and in `FCALL`'s wait for the libraries. Both put an old value back. The rule is now in `park_until`, which all three use. The guard is `parked_write_lands_late`.
