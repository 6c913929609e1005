Status: a limit of one segment, not changed.

# In a brimful pool, a large value that was deleted may not fit again

**Found by** the set-up of another fault test, which failed about one run in five.

**How it showed.** Three nodes of 96 MiB were filled until `OOM`. A value of 3 MiB fitted after a delete. It was deleted, and the same put then got `OOM` for good.

**Wrong guess.** That the cleaner had stopped, or that the verdict of a full pool had stuck. In two failures `check` showed 47 and 48 segments of 64 KiB free on the pair, with whole reserves. In four of four more,
a value that was 64 KiB shorter was accepted, again and again.

**Cause.** The value takes a little over 48 segments. Its first part fills the rest of a segment that holds other values, and its last lies in the log's open segment. Neither is freed by
the delete, and a batch needs all its segments on one pair.

**Options**, on paper. Closing a run whose open segment is dead would regain the last part, but not the first, which cleaning frees only if the survivors fit elsewhere. Lending the difference from the
reserve would take the room that deletes are promised. A margin for large puts would only move the edge, since small puts would fill it.
