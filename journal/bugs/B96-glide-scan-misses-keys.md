# B96: GLIDE's cluster scan misses keys when the lister goes

- **Found by** reading `listers.rs` against GLIDE 2.6.2's way of scanning, and pausing its scan through leaves and kills.
- **Showed as** a finished cursor, no error, and 300 of 3,000 keys. The lister had left as another node joined, on four nodes, or was killed in a fleet of 20. Fourteen kills among 12 nodes missed nothing.
- **Promise.** "The result is complete, or some call fails" (`docs/commands.md`).
- **Cause,** confirmed in its source. GLIDE keeps a set of finished slots, and no list of nodes. When the node that it is scanning has gone, it reports nothing, and scans the new owners of the unfinished slots.
  The successor (`planner/seniority.rs`) may have answered "no keys" already, and may inherit none of those slots. So nobody that lists is asked again.
- **Fix.** GLIDE always scans the owner of its first unfinished slot. So its map gives slot 0 to the lister, and any node serves it that slot. Until some lister has finished, GLIDE is sent to the present one.
- **Options.** If every node lists for GLIDE, a scan repeats each key 96 times. If each lists its own slots, as Valkey does, GLIDE starts a node again whenever it gains one, and a large scan never ends.
  If the real owner of slot 0 lists, the same happens whenever that partition moves.
- **Costs.** GLIDE's requests for one slot in 16,384 take an extra hop, and wait for a takeover when the lister dies.
- **Under another `libName`** it still missed keys, and committed unwatched. It is now known by its greeting: the name of the connection that fetches its maps, and in RESP3 the `PING` or `INFO REPLICATION` that follows an unknown name.
  A client that is mistaken for it loses `WATCH`, and an extra hop for slot 0.
- **In RESP2** only its maps were right: a request for slot 0 was redirected, which took that slot from the lister. That `PING` now counts in RESP2 too, for slot 0 alone and not for `WATCH`.
  The redirect was shown with its bytes. The library itself missed no key in twelve rounds with a read of slot 0 in mid-scan, before the fix or after.
- **Later,** every unknown name was given that map, so the greeting no longer matters here.
- **Test.** `serving::scanning::a_library_that_scans_by_slots_is_sent_to_whichever_node_lists_and_is_served_there`, which fails without each of the fixes.
