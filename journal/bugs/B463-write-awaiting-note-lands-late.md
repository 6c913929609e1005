# B463: a write that waited for its database's note undid a later one

- **Found by** outside testing of B226's fix.
- **Showed as** an acknowledged `SET` that was overwritten by one whose client had closed, while the catalog's node was frozen.
- **Cause.** That new wait was outside S20's rule for held writes, so an early close passed for a half-close throughout.
- **Fix.** After a wait of 100 ms, a client that has hung up counts as having given up. So does one with unread requests, which may hide a hang-up.
- **Test.** The guard `write_awaiting_note_lands_late`.
- **Cost.** A living client with a long pipeline behind so slow a note gets `TRYAGAIN`, and is disconnected.
- **Not tried.** A long check of a user's rights (S91) parks a request in the same way.
