# B541: a client that closed during a long `MGET` failed those that waited behind it

- **Found by** an independent check of [B520](B520-gathered-replies-have-no-limit.md)'s fix, which caused it. No release has it.
- **Showed:** With no fault, a third of twenty clients' `MGET`s got "`TRYAGAIN` it waited for memory behind a command whose keys are out of reach".
- **Cause:** A part that is held while its partition moves is refused if its client has gone. S161 took every refusal for an outage, and passed it on to all that waited.
- **Fix:** That refusal is not passed on.
- **Test:** the guard `closing_client_fails_gatherers`. With one node it showed nothing, since no part is held unless a partition moves.
