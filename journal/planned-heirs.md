# Failures that are planned beforehand

## The problem

A lost zone cost 2.0 to 3.3 times the necessary moves on real processes, and 2.2 times in [the simulator's evening](simulated-processor.md). The extra moves came in the seconds when capacity was least.
Heirs followed a ring, which knows neither load nor zone. The planner then levelled the fleet while takeovers were still coming in: one run set new goals six times in 1.5 s.

The limit is one move for each partition that was lost, and one for each that returns.

## The design

The rules are M22 to M24 and M26, in [the control plane](../docs/internals/control-plane.md#planned-failures).

| Question | Choice | The others |
|---|---|---|
| How do heirs reach the workers? | After the fields that 513b6629 reads, and only while all workers know them | A new level would make operators raise it for something on which no answer rests |
| Which of the workers with room? | The next in the ring | The first design took the lightest anywhere. Each would watch twelve owners on any members |
| How soon does the ring follow? | After two beats | With one, heirs raced in one evening of four. Two split the seats that were left, and a partition waited 0.8 s |
| When does a home lapse? | At the next levelling | A timer gains nothing: an old home is as good as if its worker had never failed |
| Do leavers keep homes? | No | After a shrink, the next evening's joiners would each claim a quarter of a share |
| Does a small loss come back? | No | A worker that cannot reach some partitions' data would be sent just those, again and again |

The greatest load over the survivors' mean, just after the worst loss. Each figure is the mean of 20 model fleets in three zones, with skewed keys.
The ring's are from the first design's model, and the others from `the_loss_of_any_worker_or_zone_leaves_the_fleet_level`.

| Workers, partitions | One worker: ring | Planned | One zone: ring | Planned |
|---|---|---|---|---|
| 12, 1,024 | 1.18 | 1.07 | 1.53 | 1.04 |
| 16, 256 | 1.27 | 1.12 | 1.67 | 1.05 |
| 24, 8,192 | 1.22 | 1.11 | 1.75 | 1.06 |
| 96, 8,192 | 1.32 | 1.15 | 2.40 | 1.03 |

## The wasted moves had a use

With no move after a takeover, a freeze made 3.3% of its requests late, where it had been 1.3%. A client learns nothing from a frozen node, and goes on sending to it until a request times out.
The old levelling redirected it, so it fetched the map a second sooner. One deliberate move does as well (M26).

A client must ask for that partition to hear of it. With thousands of partitions and even traffic, one may be too few. That is not measured.

## Measured

`tenure-sim evening --weight 100 --loses-a-zone`, 16 seeds each, at a57e74c4 and just before fcda0948. Those builds differ in other work too. No request failed.

| Phase | Times the necessary moves: before | After | Late: before | After |
|---|---|---|---|---|
| 4 become 16 | 1.06 | 1.06 | 0.31% | 0.26% |
| One is killed | 1.98 | 1.10 | 0.01% | 0.01% |
| A new one joins, in any zone | 1.11 | **1.33** | 0.01% | 0.01% |
| One is frozen | 2.14 | 1.15 | 1.35% | 1.35% |
| It thaws | 1.26 | 1.06 | 0.01% | 0.01% |
| A zone is frozen | 2.22 | 1.17 | 20.2% | 13.5% |
| It returns | 1.01 | 1.06 | 0.06% | 0.01% |
| 16 become 4 | 1.69 | 1.44 | 4.4% | **8.3%** |

A lost zone's longest wait fell from 4.5 to 2.4 s.

Each part was also switched off alone, for 8 seeds. A lost zone's late requests vary by about three points between such sets.

| Without | Freeze: moves, late | Zone lost: moves, late | Zone back: moves |
|---|---|---|---|
| Nothing | 1.14, 1.3% | 1.13, 15.6% | 1.05 |
| Planned heirs | 1.29, 1.4% | 1.37, 23.0% | 1.06 |
| Homes | 1.14, 1.4% | 1.08, 13.4% | 1.20 |
| The move that alerts clients | 1.38, 3.3% | 1.20, 17.3% | 1.11 |
| [The margin for noise](standing-still.md#noise) | 1.35, 1.5% | 1.19, 17.7% | 1.06 |

So most of the moves are saved by not levelling, and most of the late requests by the heirs.

On real processes, twelve compute nodes on three shared cores served 150,000 requests a second, and a zone was stopped for 15 s. The figures are moves over a third of the partitions. No request failed.

| | Loss | Return |
|---|---|---|
| Before, with one core fewer and 100,000 a second | 2.03, 3.27, 2.09 | 1.77, 1.11, 2.11 |
| Before | 1.96 | 1.66 |
| After | 0.98, **1.22**, 0.85 | 0.97, 1.16, 0.82 |

The aim was 1.2. In the run that missed it, one survivor was short of capacity for a moment, and was relieved.

Six nodes were also rolled from 513b6629 under load, with four kills and one step back. None of 1.7 million answers was wrong, and no request failed.

## Wrong guesses

- **That a worker which fails is only ever dead.** A new planner found a frozen one unreachable first, took that for a leave, and levelled. A leaver now counts only if it has partitions.
- **That a zone's workers return together.** The first had a twelfth of the partitions, which was too little beside a mean of nine workers. Empty places and joiners now count.
- **That an heir with 1.2 times the mean load has been unlucky.** Two runs moved 33 and 49 partitions for that, while the script's one hot key is most of a share. It must now have too many partitions as well.
- **That the planner would get smaller.** It grew by about 640 lines, since prices [had to stay](standing-still.md#noise).

## Needless moves came back

Once moves were faster, the same zone's stop cost 1.62, 1.35 and 1.08 times the necessary moves. One more run, on three crowded cores at 100,000 requests a second, cost 2.02, and its log shows the rule.
The takeovers were over in 0.3 s. The other 310 moves, the alert apart, were relief for a shortage. About 270 came from 1 to 4 s after the stop, when clients' timed-out requests came again.
The heirs' first measures of their new partitions, 0.8 s after they arrive, then include that backlog, and an overrun worker has no margin for noise (M25). That this misled the planner is a guess: the loads were not logged.

**It was not tuned.** Believing an inherited partition's load only after 2 s or more is the thing to try. On those cores the same fleet was relieved five times before any fault, so no run there could have judged it.
The simulator shows little of it: two evenings with withheld processors cost 1.3 and 1.4 times. Relays' loads made [needless moves of their own](hot-keys.md#relays-on-slow-machines), which may be some of [the rehearsal's](rehearsal.md).

## Open

[Later work](pace-of-moves.md) mended the shrink and the thaw, and added the sabotages.

- **The shrink may be worse.** Its late requests range from none to a quarter between seeds, and sets of eight gave 1.6% to 11%. At this weight four survivors are saturated by their cold caches, and are levelled by the loads of that moment.
  [`levelling-beyond-the-noise.patch`](../experiments/levelling-beyond-the-noise.patch) gives levellings a margin for noise. It has not been run.
- A joiner in another zone than the lost worker's still levels the fleet.
- A worker that was frozen may wait 5 s for its partitions, until the lateness of its beats has faded.
- The ring itself knows no zones, and none of this has run on separate machines.
- These rules have tests in the simulator, but no sabotage.
