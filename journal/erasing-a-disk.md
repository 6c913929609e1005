# What a node compares before it erases its disk

## The problem

After a power cut every disk is untrusted, and one may be a snapshot. If a member stays away, the standing order must still act, or most keys stay down. An heir then ends a log by one copy that may be short.
Only the absent disk can show that, and by the time it returns, the repair has replaced the log by a checkpoint ([B202](bugs/B202-the-order-erased-the-only-copy.md)).

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Never erase a disk that was given up in doubt | Safe, but no node that was late after a power cut would rejoin. A pool of three would stay at two. |
| Compare the disk's values with the pool's | A different value may be a later one. Records have no versions. |
| The planner lists the ends when it gives the member up | The partner may go back between that list and the takeover. Only the heir knows where the log was ended. |
| The heir puts the end in its root | A root has 8 spare bytes, which hold an end but no rank, and for one member only. An owner of the earlier release would clear them. |
| The heir appends a hidden key with its first batch | Chosen. The root that ends the run also names that batch. Checkpoints, repairs and earlier releases carry it like any other key. |

The first heir's record stands. A later heir in doubt would record a higher rank, which would hide a root that only the absent member has.

A later root on the absent disk counts only if it names another run. When power fails, an owner often writes one last root to whichever seat dies last, and that holds no write.
