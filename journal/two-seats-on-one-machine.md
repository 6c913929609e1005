# Two seats on one machine

## The problem

A write's copies never share a host, but in a pool of two hosts two of a partition's three seats must. Those two can make a root count by themselves, and can be lost together.
The data is then all there, and the one seat that is left may not know where ([B903](bugs/B903-lost-machine-takes-writes.md)). A pool of three machines has this shape once it has lost one, and so has a pool of two zones.

## Options

| Option | Why not |
|---|---|
| Have `init` refuse such pools, or promise less for them | A loss makes them anyway, and 0.5.0 has made them. |
| Count a root only once the seat that is by itself has it | Writes would stop whenever that one memory node did, though its neighbour is up. |
| Have `accept-loss` search the disks for later runs | A run's first record does not say whether a root ever named it. A later checkpoint has also freed what the old root needs, and does not say where its log begins. |
| Keep a copy of the root in a segment on the other host | It needs a claim, which a full pool refuses just when a delete needs a new run. |
| **Deposit the root in the unused place for a seat** | Chosen. Every member has that place, and all releases already meet stale roots there, from seats that have moved. |

None but the last was built.

## What waits for a deposit

Only what the loss of a root would undo: acknowledging the first batch of a run, an heir's going on in an open run, freeing, and refusing a batch that was sent. An heir's root that only ends a run counts as before, so with a whole host down it still serves reads.

The first version let a refusal rest on two seats ([B1121](bugs/B1121-refused-write-returns-after-a-loss.md)), and had only `accept-loss` read deposits ([B1120](bugs/B1120-machine-from-snapshot-loses-writes.md)). An outside tester found both within twenty minutes.

Bridges could have been kept, by depositing the root that closes one. But then a salvage would have to trust a lone seat to be the latest, which it cannot tell from two old disks. Such pools do without bridges.

## What is left

- The loss of the host with two seats still stops its partitions until an operator runs `accept-loss`, which then gives up nothing.
- While one host is away, an heir may leave out a write whose owner died with it in flight. If the other host is then lost, that write can appear after all.
- The model check has no hosts. The simulator has the rule only with named zones.
