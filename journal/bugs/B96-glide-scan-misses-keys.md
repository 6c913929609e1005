Status: open. It showed in 4 runs of 4, by the fourth round, and in one of one with `--kill`. The control passed its twelve rounds.

# B96: GLIDE's cluster scan misses keys when the lister goes

- **Found by** reading `listers.rs` against GLIDE 2.6.2's way of scanning, and pausing its scan through leaves and kills.
- **Showed as** a finished cursor, no error, and 300 of 3,000 keys. The lister had left as another node joined, on four nodes, or was killed in a fleet of 20. Fourteen kills among 12 nodes missed nothing.
- **Promise.** "The result is complete, or some call fails" (`docs/commands.md`).
- **Cause,** inferred from that behaviour. GLIDE keeps a set of finished slots, and no list of nodes. When the node that it is scanning has gone, it reports nothing, and scans the new owners of the unfinished slots.
  The successor (`planner/seniority.rs`) may have answered "no keys" already, and may inherit none of those slots. So nobody that lists is asked again.
- **Suggested fix.** Let every heir of a lister's slots list for GLIDE, or let every node do so, at the cost of repeats. Or list for GLIDE the slots that the node's map gives it.
- **Test.** `tests/known-bugs/run BINARY B96` (`glide_scan_misses_keys`).
