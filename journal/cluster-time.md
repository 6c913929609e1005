# Whose clock sets and judges a deadline

In 0.2.2 an owner went by its own wall clock. One node that was an hour ahead deleted 4,368 of 10,000 live keys for good,
because an expiry is a tombstone. A slow node did the same harm later, by setting deadlines an hour early.
[The manual](../docs/internals/compute-node.md#time) describes the result. The options were judged on paper, and only the chosen ones were built.

## Where the time comes from

| Option | For | Against |
|---|---|---|
| Refuse to start with a wrong clock | Simple | Clocks jump while a node runs, and it still needs a reference |
| Wall time in each heartbeat; the planner publishes the median | The most voters | The planner is one machine, its word is old on arrival, and a fleet of one or two has no majority |
| The home's clock | One clock for each key | That is again a single machine |
| A clock in every reply | No extra frames | 8 more bytes on every verb, a new protocol version, and a reply does not say how long it waited |
| **Read a register on three memory nodes each second** | Three frames a second for a worker, in a fleet of any size. It is a `READ`, so the verbs and the version stay | Compute nodes do not vote for each other, so a pool of one gives only two clocks |

A vote for each node would let a machine that runs three memory nodes decide alone. A vote for each machine, with no more,
cannot settle a difference between processes of one machine, or of clones that share a boot id. The median of medians does both.

With two clocks, refusing every command that touches a deadline would turn one bad clock into an outage. Keeping the data costs
late expiry instead. `EXPIRE key 0` had to become a deadline of zero, since "now" by the later clock has not passed by the earlier.

## Carrying it forward

An offset to the wall clock would follow that clock's jumps for up to a second, which is enough to delete keys. The monotonic
clock alone may be 2% off, so a right node's time would step by up to 20 ms at each reading. So the vote yields bounds that the
monotonic clock moves, and the wall clock is clamped to them. A right node keeps its own time exactly. The result is kept for
the millisecond, so a request still reads one clock. A plain `SET` used to read it needlessly, and now reads none.

## A paused virtual machine

All of its clocks stop, and a client's request may be the first thing that it hears. A lone compute node is not even deposed.

| Option | Why not |
|---|---|
| Trust a reading for only a second | That second is counted by a clock that stopped |
| Memory nodes push the time | Nothing makes their packets arrive before the client's |
| Check beside the append | The short deadline is already stored, and `EXPIRE` has then destroyed a key |
| Store the lifetime, and let the memory node date it | The pool would have to know of records, and it is one clock |

So a batch that holds a lifetime waits for one reading, which all of a worker's waiting batches share. Its cost in latency was
not measured. With the check removed (`S11.paused`), the drill `stopped-clock` loses the key.

A wrong guess: that drill first ran on a pool of one, and expected the key to expire on time. The woken node and the memory node
are two clocks that differ, so the key was rightly kept.

## Import

It added a key's remaining time to its own machine's clock, or copied the source's absolute deadline. Either clock, if slow,
dropped keys in silence. It now takes the source's time from a key's deadline and remaining time, which needs no new permission
there, and shifts deadlines if that is over a second from the cluster's.
