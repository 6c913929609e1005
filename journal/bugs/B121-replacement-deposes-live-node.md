# B121: a replacement at one address takes over from a live node, and requests fail

- **Status.** Open. It shows on 0.3.0 too.
- **Found by** following [the manual](../../docs/cli.md) under load, in fleets of one, two and four, with a proxy that keeps its old connections.
- **Shows as** takeovers with `cause=Gone`, and 7 to 17 failed requests from 32 sessions: `TRYAGAIN`, a closed connection, and sometimes `UNKNOWN`. Fourteen times of fourteen. No answer was wrong.
- **Promise.** Joins and leaves cause no error.
- **Cause.** `note_predecessors` calls every earlier node at the joiner's address gone, so the joiner revokes it within about 25 ms. The old node begins to leave about 100 ms later.
- **Suggested fix.** Skip that when the joiner has just waited for its address, since its predecessor was alive then. Or say in the manual that this is a takeover.
- **Script.** `replacement_deposes_live_node`.
