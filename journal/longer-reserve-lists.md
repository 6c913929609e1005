# Longer reserve lists

A node's list has 8 KiB, between the seat index and the first segment, and named at most 2,000 segments. That was too few for [a large index](bugs/B34-large-index-wedges-pool.md), and for
[what a large node inherits](bugs/B37-full-pool-refuses-deletes.md). Only the last of these was built.

| Way | Against it |
|---|---|
| Only refuse puts earlier | It would lower the limit of 12 million keys, to 4.5 million with 32 KiB segments. It does nothing for what a node inherits. |
| Leave the excess free, and have puts spare it by sampling | Puts that retry drift below any sampled bar. |
| Count reserved segments that the list does not name | The count drifts at every crash, and only a scan of all headers mends it. |
| Further lists, in segments or in the seat index's padding | No longer one CAS. A migration still reads old roots in that padding. |
| **Sort the indices, and store their gaps** | It is still bounded: 13,000 on a node of 100,000 segments, 7,000 on one of a million, and 5,600 on one of four million. |

The rules are unchanged, and so are the bytes of a list of up to 2,000. A list is only advice, so a release that cannot read a longer one starts it afresh, and frees the excess.

**Cost.** A node with seats for over 1,000 partitions now reserves what the rule always asked for, up to a 24th of itself, where it stopped at 2,000 segments. A full pool that is upgraded fills that from
its first frees, before it takes puts again.
