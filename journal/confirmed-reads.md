# Confirmed reads

## The problem

A timed lease assumes that the owner's clock runs. A paused virtual machine's does not: it woke inside its lease and answered with an
overwritten value, 5 times of 5. No margin mends that, because no clock on the machine counts the pause.

## Options

| | reads cost | a paused machine | takeover |
|---|---|---|---|
| Timed leases | A renewal every 80 ms | Answers stale values | Waits out the lease, 250 ms |
| Confirm by each partition's seats | Two reads for each partition in a turn | Safe | At once |
| Confirm by the worker's lease word (chosen) | One read for each memory node in a turn | Safe | At once |

## How

"Sent after the request arrived" needs an order, not a time. Each worker counts the frames that it sends; a request notes the count when it
arrives (a `Moment`), and a lease word's read notes the count when it leaves. A request is confirmed once two of its partition's seats have
answered a read with a later count. That is one comparison for each seat, and no clock is read.

Three things keep the confirmation from costing a round trip of its own:

- A miss asks for it when the record's read is queued, so both ride one frame.
- A read that was executed before its partition's next batch left is vouched for by that batch, if it is saved first.
- The value is looked up at once and only the reply waits. If the worker turns out to be deposed, the request is routed again.

The second has a trap. Such a read must then share the batch's fate: running it again, while a later write of
its connection may yet apply, would let it see that write.

## What it costs

Against `experiments/timed-leases.patch`, at 0bfba13. Three alternating runs; the host withheld CPU time in the first, and a little in the second.

| | confirmed | timed |
|---|---|---|
| Saturated, multiplexed, million a second | 1.81, 2.16, 2.80 | 1.98, 2.39, 2.83 |
| Saturated, pooled, thousand a second | 323, 486, 564 | 328, 493, 625 |
| `GET` p99 at 400,000, multiplexed, ms | 25, 6.1, 2.5 | 8.7, 3.3, 2.6 |
| The same, pooled | 426, 54, 1.7 | 2.2, 1.3, 1.3 |
| `GET` p50 in the quiet run, multiplexed and pooled, ms | 0.43; 0.46 | 0.22; 0.12 |

Timed leases gain 1 to 11% when saturated, and much of the tail on a starved host. They give stale reads, so they are no setting.

A miss used to queue behind the hits that arrived while it loaded, and so took a second round trip. Answers now leave in order of arrival.
I did not measure that change by itself.
