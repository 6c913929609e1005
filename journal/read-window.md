# Where a flood of reads waits

## The problem

Reading 400 million keys back with 48 generators [failed twice](scale.md#two-false-alarms-and-one-real-failure). Clients' reads
shared a connection's queue with appends, the steps of a move, and the probe that tells whether a memory node is reachable.
With seconds of reads in that queue, moves timed out, live owners were taken over, and reads were still carried out for
clients that had been refused.

## The choice

The flood waits in the worker (af16068). No other option was built, so these reasons are arguments and not measurements.

| Decision | Why |
|---|---|
| Limit the reads that a link has outstanding | A queue that fills the network delays other connections too, and those carry leases. A read that waits in the worker delays nobody, and can be withdrawn. |
| The limit is what the node answered in the last 40 ms, plus 128 KiB | That is far above a round trip and far below a lease, at any bandwidth. |
| Turns go to the lookup that began first | One that needs a page and then a record waits only once. |
| A memory node that answers any verb is reachable | It would be as busy for an heir. |

`crates/store/tests/store/floods.rs` asks for eight seconds of reads at once. A write and a handover pass them, and nothing is
read for the clients that were refused.

## What is left

Nothing bounds the total wait of a client that keeps asking. It is the reads in flight over what the slowest memory node can answer.
