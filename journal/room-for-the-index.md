# Room for the next index

A cycle frees nothing until its whole index is written, so a full pool must have kept room for the largest. Only the last of these was built.

| Way | Against it |
|---|---|
| Refuse puts when the sampled free space is less than the index | Other workers' puts know nothing of that index, and take the space. |
| A fixed reserve for the largest possible index | A tenth of every small pool, and twice that to survive a failure, though few pools have such a partition. |
| The owner holds claimed segments ready | They are orphans after a takeover, and puts race the heir for them. Each large partition needs its own. |
| Checkpoints in parts | It needs no room, and would mend wedged pools with no new nodes. But pages name segments by their row in one table, so it changes S7 and the format. |
| **A demand in the reserve list** | Space that is idle while the partition is large. |

Frees repay the reserve before they make anything free, so no put can race for that room, and it outlasts its owner. A list keeps the 32 greatest demands and
follows the greatest, so large partitions share it.

The demand counts twice. When a node fails, the index moves to a node where it frees nothing, and that node must still have room for the next one.
