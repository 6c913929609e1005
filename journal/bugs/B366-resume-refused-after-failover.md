# B366: an export to a Valkey cluster could not be resumed after a failover

- **Found by** outside testing of the operator's tools.
- **Showed as** a refused token, once the node in `--to` was gone.
- **Cause.** As B362.
- **Fix.** `--resume` [was dropped](../export.md#why-it-was-dropped). No release had it.
- **Tests.** None: the flag is gone.
- **Cost.** After any exit, the next `--follow` needs an empty destination.
