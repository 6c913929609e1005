# An `init` that cannot tell a rival from its own ghost

`init` must never overwrite data, two at once must not both win, and one that was interrupted must be able to run
again. The last two pull against each other: a half-formatted pool looks the same whether its author is dead or
only slow. Nothing here was measured; the options were judged on paper, and the choice is covered by
`crates/pool/tests/pool/init.rs`.

| Option | Why not |
|---|---|
| Take a lock word, then format with plain writes | A rerun has to break the lock. If the first run was only paused, its writes land later, on live data |
| The same, with a time-out on the lock | Saved data would depend on a clock |
| Refuse a half-formatted pool | Safe, but a Ctrl-C in the first minute means emptying every directory |

So there is no lock. The first CAS fixes the settings, and every other step swaps zeros for stamped bytes. A
stamped word is never zero again, so any step can be repeated, raced or delayed. Rivals do the same work side by
side, and the one that marks the last superblock ready reports success.

One case is left to the operator: two runs with lists that overlap but differ can each claim a disk that the
other needs. Both then fail, with nothing overwritten, and the directories have to be emptied.
