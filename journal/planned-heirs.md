# Heirs that are planned beforehand

This is a design, and one pure function. The planner does not use either yet.

## The problem

A lost zone costs 2.3 times the necessary moves on real processes. In [the simulator's evening](simulated-processor.md#todays-figures) it costs 2.6 times, and a lost node 1.9 to 2.8.
The extra moves come in the seconds when capacity is least. In one seed, a zone's 71 takeovers were followed by 180 handovers, in 19 rounds of new goals.

Heirs follow a ring, which knows neither load nor zone. A survivor that stands behind several lost nodes inherits from them all. The planner then levels the fleet while takeovers are still
coming in, and again for each that it had not seen.

## The function

[`experiments/planned_heirs.rs`](../experiments/planned_heirs.rs) takes each partition's weight and **home**, which is the worker that the balancer chose, and each worker's zone. It gives each partition an heir in another zone.
It cuts each worker's partitions into twelve lots of equal weight, and deals a zone's lots, the heaviest first, to whichever worker would have least without that zone.
Old heirs stay unless new ones would lower the greatest load after some loss by more than the noise.

The table has the greatest load over the survivors' mean, just after the worst loss and before any levelling. Each figure is the mean of 20 fleets in three zones, with skewed keys.
The ring is a model of `succession/order.rs`, in which each worker has one run of partitions.

| Workers, partitions | Before | One worker: ring | Planned | One zone: ring | Planned |
|---|---|---|---|---|---|
| 12, 1,024 | 1.02 | 1.18 | 1.10 | 1.53 | 1.02 |
| 16, 256 | 1.07 | 1.27 | 1.15 | 1.67 | 1.03 |
| 24, 8,192 | 1.02 | 1.22 | 1.07 | 1.75 | 1.04 |
| 96, 8,192 | 1.05 | 1.32 | 1.14 | 2.40 | 1.01 |

So the ring leaves the fleet beyond the balancer's limit of 1.14 after every kind of loss, and must be followed by moves. With 96 workers at half their capacity, a lost zone asks one survivor for 180% of what it can serve.
Planned heirs would ask 76%. After one worker's loss they leave the fleet at about that limit, so a takeover is final only if no levelling follows it.

## The rest of the design

1. **The plan carries homes and heirs,** as runs. Workers cannot compute heirs themselves, since only the planner knows the weights. Reports need the worker's zone: today they have only the slots that are far from it.
   Both formats are positional, so this needs a new level. Until all workers have it, the ring stays.
2. **The planned heir has rank 0, and the ring follows it.** So a dead heir, a lost planner or a stale plan costs one beat more than today, and the seats still decide.
3. **A takeover starts no levelling.** Only a worker that is short of capacity gives anything away (M1). This deletes `Reason::Takeover`, the debts in `need.rs`, and the wait for further takeovers.
4. **A home outlives its worker.** A worker that returns, or a new one in the same zone, gets the lost one's homes, with no pass of the balancer. Homes that nobody has claimed for some minutes are dropped, and their heirs become the homes.
5. **Heirs are planned again** after homes change, and while any are absent, for the fleet that is left.

## Open questions

- **Watching.** A worker now watches a few neighbours, whose partitions mostly share its seats. The function deals lots anywhere in the fleet, so a worker would read about twelve owners' beats on any members.
  In a wide pool it should prefer heirs that already have links to the lot's seats. Its cost in evenness is not measured.
- **Nearness (C25) and bars (M6)** are ignored. An heir should be in a zone that has one of the partition's copies, and there is often only one such zone besides the owner's.
- **Slot maps** grow by up to twelve runs for each lost worker, against eight today, until it returns.
- **A return meets M6.** A frozen worker's connections may have redirected its own slots, and the heir's will have done so before the takeover.
- **Weights.** They are still request rates. CPU time for each partition would replace prices (M7), and is a separate change.

It should be built only if `tenure-sim evening --loses-a-zone` shows at most 1.2 times the necessary moves in every phase, with no more late requests.
