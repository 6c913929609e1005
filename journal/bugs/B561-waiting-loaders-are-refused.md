# B561: several bulk loaders were refused after any wait of 150 ms

- **Found by** reading [the search for a hang-up](../giving-up.md#a-hang-up-behind-a-backlog). It came with that search, and is in no release.
- **Showed.** Six clients of a healthy gateway each sent a `BLPOP` of 0.3 s, and 50 MB of writes. They got `TRYAGAIN`, and were closed. A pause of the gateway did the same.
- **Cause.** A search ends once 32 MiB have been read ahead, and all searches shared 64 MiB. Three or more divided that between them, none could finish, and a search without room took its client to have given up.
- **Fix.** S184: a search without room waits, and one at a time goes on regardless.
- **Not built.** A higher limit for the favoured search: what is read during a pause has no limit, so the front can be above any. Counting only the others' bytes needs no state, but with many loaders it ends at the limit too.
- **Test.** `waiting_loaders_are_refused`, also with `--pause`.
