# Rewinds that go only by what is known

Outside testing of 0.5.0 showed six losses and three wrong answers in the archive and the rewind (B906 to B911, B925 to B927). In most, a step that lacked some knowledge went on as if it had it.
The options below were weighed by reading the code. Only the chosen ones were built.

## When a rewind begins (B907)

| Option | Why not |
|---|---|
| Keep every batch of the start's second or later | A bad write of half a second ago would be left, and so would every write that has no time, as when no archiver runs. |
| Begin once every log's end is marked | That is the bug: a frozen node takes 6 to 12 s. |
| **Marks, and seconds where a mark is late** | Chosen. Elapsed time only ever makes it leave more keys. |

The allowance grows with the round trip. Otherwise a distant operator would always be late, and could never rewind across a gap.

## A second try (B908)

Going back to the kept second without asking was rejected. A month later, `10m ago` would take back a month. So the rewind refuses, and prints both times.

## After an accepted loss (B909)

| Option | Why not |
|---|---|
| Rewind only the partitions that lost something | Clients write to those too, once the loss is accepted. |
| Only restore missing keys | A bad deploy before a loss, or before a renaming of the pool, could never be undone. |
| Replace a value that equals any earlier state in the archive | A client may have set a flag back. That is a guess. |
| Follow old cursors into the new generation | It would tell later deletes from losses, but only while the log lasts. The comparison is needed anyway. |
| **Compare with the archive's last state** | Chosen. |

## A time that goes back (B911)

A batch below the floor proves nothing: one that waits for a slow disk is below it too. So the evidence is a time that is told below the floor which was known when it was asked for, or a stamp below an earlier stamp.

Making every second from the low time to the floor a hole would have been simple. But a machine that boots in 1970 would void the whole archive. So the hole is narrowed if the archiver sees the time leap back up.

Lowering the floor would cover the next hour at once. The search, retention and the followers all rely on seconds that never fall, so that was left.

## A paused owner's stamps (B926)

| Option | Why not |
|---|---|
| Save the pause once it is found | The owner can die first, as it does in the script. |
| Trust only stamps that a later record vouches for | Every crash would make a gap. |
| Send at once, and hold the answer until the time is confirmed | No wait in the usual case. But a write whose owner dies before it answers keeps its early date. |
| **Confirm before sending** | Chosen. It is exact, and deadlines have the code. It costs a round trip for each batch while there are readers. |
