# B906: a rewind replaces a write that was being saved

- **Status.** Fixed by H31. It needs upgraded compute nodes.
- **Found by** outside testing of the archive, at 0.5.0.
- **Shows as** an acknowledged write that is gone after a rewind which exits 0. In plain use, 2 to 5 of about 7,900 writes.
- **Cause.** `TENURE.VERSION` looks at no value, so it depended on no batch, and was answered at once with a version that counted a write in flight. `TENURE.CHANGES` gives only saved batches. So H11 saw no write, and the version fitted.
- **Fix.** An overwrite that changes nothing waits for its keys' pending writes, as costly jobs always did. The standby's fences go through the same code.
- **Cost.** Such a request waits for one sync, if its key has a write in flight.
- **Tests.** A scene of the drill `history`, with the sabotage `H31`, and the guard `rewind_replaces_write_in_flight`.
