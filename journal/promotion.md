# Making a promotion final, and fixing its target

## The problem

Outside testing lost data in four ways around `tenure standby --promote`, each with exit 0: [B912](bugs/B912-overwrite-wipes-a-promoted-cluster.md), [B913](bugs/B913-promotions-target-moves.md) in two forms, and [B914](bugs/B914-slow-standby-promotes-early.md).
The options below were weighed by reasoning. Only the chosen ones were built.

## Who may write a promoted cluster

| Option | Why not, or why |
|---|---|
| `--overwrite` holds only for the state that its process first saw | It stops a process that waits or runs. But that one exits, its unit starts it again, and the first state that it then sees is the promoted one. **Kept for clusters that are not promoted.** |
| Also refuse the archives that this cluster has followed | A process that never had a term, because its bucket was away, still gets through. |
| A flag that names the promotion's time | Sound, but it must be typed beside `--overwrite` and removed again. |
| A command of its own, which follows nothing and exits | **Chosen.** No command line that follows an archive can undo a promotion, however old it is. |

A flush must remove an unpromoted state, which would otherwise claim keys that are gone. So the promotion has keys of its own, which a flush leaves. There are 16, in different slots, since an accepted loss can take one key or put an older value back.
They lie where `DBSIZE` counts keys one by one. The state's format is unchanged, so a process of 0.5.0 can still take turns with a later one.

## Where a promotion ends

A time that is compared with each commit is not enough: a commit's seconds do not rise with its number, so "has the standby passed it?" had no exact answer. The time is now turned into one commit's number, once, and positions are compared with that.

It is kept in a key of its own, with the words that gave it, before the archive is even opened. The first try most often fails on the bucket's credentials.

**Wrong guesses,** all found by an attempt to break the fix. That a stale target is harmless, since it only leaves writes out ([B1116](bugs/B1116-refused-promotion-keeps-its-time.md)): the same words are now refused.
That a commit is about a second ([B1114](bugs/B1114-promotion-drops-an-archivers-break.md)). That the delay could double as a promotion's hold ([B1110](bugs/B1110-promotion-leaves-a-delay.md)).

## When a planned promotion has everything

| Option | Why not, or why |
|---|---|
| The archive's seconds reach the standby's clock | The bug. **Kept as a second condition,** which can only lengthen the wait: a bucket that is a late copy of the archiver's shows old commits as new. |
| They pass the newest commit by some seconds | An archiver that works through a backlog passes any such second, and is still minutes behind. |
| A commit covers a second after all its batches | Exact, but it never comes while keys expire or a writer is left. |
| The archiver counts the times that it has read every log to its end | **Chosen.** The second commit after the newest was sealed after the command began, so a sweep that starts after it has every earlier write. |

Nothing can tell a lost region from a stopped archiver. So silence still ends a plain promotion, with a warning, and `--until now` lets the operator say that the first cluster is alive.
