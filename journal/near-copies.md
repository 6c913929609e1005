# Reading in one's own zone

## The problem

A compute node did not know its zone, so two thirds or more of its traffic with the pool crossed zones, which is slower and is paid for.

## Options

| Option | Verdict |
|---|---|
| Only prefer the near copy | A third of the partitions have none. On paper, 46% of a mix of 90% reads still crosses. |
| Have each owner write to the seat in its own zone | Values that are never rewritten stay far, and an uneven fleet fills one zone. On paper, 39%. |
| A balancer for each zone | Then something else must balance the zones. |
| **Also have the planner avoid far partitions, and exchange those that remain** | Chosen. |

A worker reports its far partitions as 128 bits, so the planner knows nothing of zones, and treats them like the slots that a worker's connections bar. Level loads still come first.
Exchanges are of equal loads, and are made only when the fleet is being levelled anyway, so a fleet at rest stays so. Heirs are chosen as before: a takeover must be quick, and the next levelling mends it.

## Measured

Nine memory nodes and six compute nodes in three zones, with 200,000 keys of 1 KB and 23,000 requests a second. The kernel counted each connection's bytes. One run each.

| Load | Without `--zone` | With it |
|---|---|---|
| 90% reads, Zipf | 78% crossed, 590 B a request | 26%, 202 B |
| Uniform reads | 82%, 1,025 B | 6%, 78 B |

Without zones the share depends on which partitions a node happens to get; two thirds is the mean. What remains is one copy of each write, and one of each confirmation's two seats.
The extra moves that exchanges add to a large join have not been timed.
