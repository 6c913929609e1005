# B362: `--resume` emptied any Valkey at the same address

- **Found by** outside testing of the operator's tools.
- **Showed as** a server that no export had written, which lost its 1,000 keys and its library.
- **Cause.** The token had only the text of `--to`.
- **Fix.** `--resume` [was dropped](../export.md#why-it-was-dropped). No release had it.
- **Tests.** None: the flag is gone.
- **Cost.** After any exit, the next `--follow` needs an empty destination.
