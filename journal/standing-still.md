# A fleet with no need stands still

## The problem

The planner kept every worker within 1.14 times the mean load, whatever that load was. With one key at a time taking 1,000 requests a second, on four nodes that were 7% busy,
it made up to 223 moves in 30 s. Each move can give an auto-pipelining client errors. At full size it made 110 a second with no event.

## Options

| Rule | Verdict |
|---|---|
| A wider band, or a longer wait | Not built. One key can be any multiple of a small mean, for any time. |
| A larger constant in each partition's weight | Not built. It would be a guess at capacity in requests a second, which differs threefold between kinds of client. |
| Level until the fleet has settled, after a change of members | Not built. Under a drifting load it never settles, which is the fault itself. |
| **Level once after a change of members; otherwise only a worker that is short gives** | Chosen (M1) |

"Short" comes from what the worker measures, and needs no figure for its capacity: [busy](busyness.md) for 60% of its time, or strained, or queueing for the pool. The autoscaler aims for 55%, and a
worker sheds only above 1.14 times the mean. So a fleet at its target is just at the point where balancing begins.

"Once" is at most ten passes of the balancer, 200 ms apart. Passes change only goals, so the moves may take as long as they like. Tidying the slot map happens only then.

Two cases needed more than a flag:

- A joiner that is saturated or excluded at that moment gets nothing, and no later pass would feed it. So each member is *owed* a levelling until it could take part in one.
  At first that covered only takers, and a joiner got nothing if its only giver was excluded.
- A giver may accept an offer after its move was withdrawn. The planner took that for a takeover, and levelled again. It now remembers the last receiver.

The rule that kept the last loads through a pause in traffic was deleted, since a pause now moves nothing.

## Measured

That load, for 30 s, on four nodes. One run each.

| | Moves | Errors of an auto-pipelining ioredis |
|---|---|---|
| `9493c1a` | 133 | 28 |
| With M1 | 0 | 0 |

## Costs, and what is not known

- A fleet with room can be very uneven, so its busiest node has longer queues than it might. The effect on the evening's p99 was not measured.
- A thread that is short of CPU counts as short, because time in a turn includes time without a core. Forty nodes on three cores therefore still made a few moves with no event: 12 and 35 in two runs.
- On a saturated fleet, a second step of 6 s once gave 2.9 million requests a second where the first gave 2.3. Whether M1 or M2 slows that fleet's search for its balance has not been looked into.
- The simulator has no CPU time, so only its joins, leaves and takeovers move partitions now.

## A worker that was left with nothing

The audit of hot keys once waited in vain for every node to have slots. By its logs, two workers joined while the key had relays, one levelling followed, and nothing moved when the relays went.
The logs do not say which worker had none, so the rule does not ask why: a worker with no partition, which is no relay, is owed a levelling. The unit test has the relay's case, and not that run itself.

A second reader found that the rule was off for all workers while any slot was hot, because each then has a relayed load, if only of zero. A relay is now a worker whose load is more than a trickle.

## Slowness that strikes all in turn

An evening on a host that withheld five cores moved 340,000 slots, and failed 7 million requests. Stopping each node at random for 30% of the time gave a new reason to move nearly every second. There were three faults:

- **Patience was the fleet's, not a worker's.** While any one seemed overloaded the second ran on, and after it every pass had its way. Each worker's own shortage must now last.
- **A worker that had been excluded seemed to have nothing,** because its partitions have no goal meanwhile. So the end of every exclusion levelled the fleet. I found that only when the test still failed after the next fix.
- **Each levelling that left a late worker out brought another.** A repeat now brings none.

Each of `brief_shortages_of_different_workers_do_not_add_up` and `workers_that_are_late_in_turn_do_not_keep_a_levelling_going` is a model of this.

**The moves were not what failed the requests,** which had been the guess. With such stops at 700,000 a second, on a host that also withheld five cores, the old build moved 71,000 slots and failed 15.5 million requests.
A draft with the first fix and [M13](bugs/B123-shrinking-waits-longer.md#one-slice-a-turn-m13) moved 53,000, and failed 16.7 million. In both, nearly all errors were the clients' time-outs of 250 ms, and under 100,000 a second were answered
long after the load had fallen to 175,000. What kept answers that slow was not found. It did not show with the pool in RAM on three cores.

## Noise

With the pool 5 ms away, and each of 24 nodes stopped for a fifth of its time, 3.4, 6.1 and 6.2 partitions a second moved with no event. The mean node was a third busy. We logged every report of those three runs, and found four causes.

| Cause | Cure (M25) |
|---|---|
| Prices reached 1.7 to 2.0, for seconds at a time, since busyness includes time without a core | A price rises only while its worker is 60% busy |
| A worker with one hot partition took each stall for a shift. It reported 0.1 to 3.4 shares, was given partitions at the low end, and shed them again | A shift must be four times what the samples stray by |
| A third to a half of all reports had a limit, so each small imbalance was relieved at some random time | While most workers are held up, those with time to spare shed only above 1.3 shares |
| Backlogs after a takeover seemed to be loads | An excess must be beyond the measured noise |

**CPU time would be a worse weight than requests.** It was to replace prices. But over time, a worker's share of the requests varied by 5% to 10%, its CPU time for a request by 10% to 12%, and its busy time for one by 16% to 21%.
CPU time is biased too, since a lighter worker takes smaller batches. One with half the median load spent 1.8 times as much on a request, and one with 1.3 times spent 0.8.

| Build | Moves a second, in 30 s | Failed requests |
|---|---|---|
| Before | 3.4, 6.2, 6.1 | 4,122, 201, 0 |
| With a limit of 1.5 shares | 0.5, 0.7, 0, 0.2 | 0, **23,550**, 0, 0 |
| With 1.3, and any worker that only queues able to take | 0, 0, 0 | 0, 0, 0 |

The machine was shared, and was quietest for the last row. The four cures were not measured apart on real processes.

In the run that failed requests, the median took over 50 ms. A client's window then caps a worker's rate near 1.5 shares, and workers that all queue all counted as saturated, so none could take anything. The old build failed 1.3 million so, in a run with twelve nodes.
At full size, a worker at 100% of its core went unrelieved for 46 s, probably for the same reason.

Letting any such worker take would feed one whose own link is slow. So the last row's rule was narrowed: they take only while some worker is pressed. That has a unit test, and no run of this load.
A fleet in which all queue all the time, and none is pressed, still moves nothing.
