# B121: a replacement at one address took over from a live node, and requests failed

- **Status.** The takeover is fixed. Closed connections remain. Both show on 0.3.0 too.
- **Found by** following [the manual](../../docs/cli.md) under load, in fleets of one, two and four, with a proxy that keeps its old connections.
- **Showed as** takeovers with `cause=Gone`, and 7 to 17 failed requests from 32 sessions: `TRYAGAIN`, a closed connection, and sometimes `UNKNOWN`. Fourteen times of fourteen. No answer was wrong.
- **Cause.** `note_predecessors` called every earlier node at the joiner's address gone. That is known only if the joiner has bound the address itself.
- **Fix.** It is skipped when `--advertise` differs from `--listen`. To skip it only after a wait for the address would miss a proxy that is switched first.
- **Cost.** Such a node, restarted with no other left to take over, waits the usual silence for its predecessor instead of 5 ms.
- **What remains.** The old node cannot redirect clients to the address that they are at, so it must close their connections. It does so after answering all that it ran,
  but a client's next request can cross the close: 8, 1 and 3 did in three runs. None of those runs. The script `replacement_deposes_live_node` shows it.
- **Test.** `a_replacement_waits_for_the_name_and_then_the_old_node_serves_its_clients_until_it_leaves` now forbids a takeover.
