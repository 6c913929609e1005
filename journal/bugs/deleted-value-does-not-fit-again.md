Status: a limit of one segment, not changed.

# In a brimful pool, a large value that was deleted may not fit again

**Found by** the set-up of another fault test, which failed about one run in five.

**How it showed.** Three nodes of 96 MiB were filled until `OOM`. A value of 3 MiB fitted after a delete. It was deleted, and the same put then got `OOM` for good.

**Wrong guess.** That the cleaner had stopped, or that the verdict of a full pool had stuck. In two failures `check` showed 47 and 48 segments of 64 KiB free on the pair, with whole reserves. In four of four more,
a value that was 64 KiB shorter was accepted, again and again.

**Cause.** The value takes a little over 48 segments. Its first part fills the rest of a segment that holds other values, and its last lies in the log's open segment. Neither is freed by
the delete, and a batch needs all its segments on one pair.

**Tried**, in `experiments/large-value-fits-again.patch`. A batch of several segments claims one more, so that it does not depend on the rest of the open one. And where space has run out, a cycle ends a run
whose last segment has only deleted values.

| Deleted and put again, up to four times | Without | With |
|---|---|---|
| 3 MiB on real processes: rounds that ended in `OOM` | 2 of 6 | 0 of 6 |
| The largest value that a pool of one partition had just taken: runs that did | 2 of 3 | 3 of 4 |

In the second row one node of three ended a segment or two short. The likely reason is that the delete's own log segment and the next index may go to any pair. So the patch only moves the edge, and it changes how every full pool
claims and cuts. It was not kept.

`tests/known-bugs/bugs/deleted_value_does_not_fit.py` shows it.

Lending the difference from the reserve would take the room that deletes are promised. A margin for large puts would only move the edge too, since small puts would fill it.
