# B194: resuming an export could erase another pool's standby

`export --follow --resume` deletes the destination's keys that the cluster lacks. It was a bare flag, and the manual said to use it after any exit. So it would go into a unit that restarts.
If the cluster was then lost, and a new pool made at its address, the unit deleted the only copy: 0 of 1,000 keys were left. A mistyped `--to` did the same. No release had it.

I had thought of a standby that is put to use, and took the flag for the operator's consent. I had not asked what it consents to once either end is another.

| Way | Verdict |
|---|---|
| A mark in the destination | It survives a change of address, but is a key that applications and comparisons would see. Not built |
| The source's pool id as the flag's value | A mistyped `--to` is still erased. Not built |
| **A token made of the pool's id and the destination's id or address** | Chosen. It is printed only once the destination has been found empty |

The token is also in the connections' names, so a resumed export closes those of the earlier one. `an_export_that_was_stopped_resumes` tries both wrong ends.
Nothing tells a standby that applications have written from one that is merely behind, so the manual forbids resuming then.

The token was not enough (B362), and `--resume` [has been dropped](../export.md#why-it-was-dropped) with its test.
