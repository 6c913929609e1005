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

Against `experiments/timed-leases.patch`, at 8ed6c9f without journal growth. Timed leases had only one run, so this bounds little.

| | confirmed | timed |
|---|---|---|
| Saturated, multiplexed, million a second | 2.04, 1.58, 1.70 | 1.67 |
| Saturated, pooled, thousand a second | 483, 557, 504 | 593 |
| `GET` p50 and p99 at 400,000, multiplexed, ms | 0.62; 4.2, 5.8, 5.8 | 0.29; 4.2 |

A miss used to queue behind the hits that arrived while it loaded, and so took a second round trip. Answers now leave in order of arrival.
I did not measure that change by itself.
