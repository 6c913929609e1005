# Repair with nobody awake

## The problem

With a memory node dead for a minute, `status` said that 0 B had one copy, and nothing was repaired until somebody ran a command. Closing that command's terminal stopped the repair. In a pool of nine, stopping
a neighbour of the dead node then made 19% of the keys unreadable.

## Who acts

| Option | Verdict |
|---|---|
| A service that runs `repair --watch` | One more thing to deploy, and to keep alive through the same faults. |
| Owners go on by themselves until a flag is cleared | Somebody must still see that all are done, remove a drained node and clear the flag. |
| The planner runs the command's own code | Chosen. Rival commands were safe already, so rival planners are. |

The planner yields while anyone else is asking, which it sees in the notice. So a command's progress and exit status are as they were.

## Where orders are kept

In the keepers' notices, as numbers that only rise: the last repair begun, the last ended, and the standing order with its revision. A majority must answer, and the planner copies them to new keepers.
The ballot would order them exactly, but it holds one change of one member. A checksum tells them from what earlier formats left in those bytes.

## When a member is away

The planner counts the rounds in a row in which the member's disk has not answered it. It counts rounds and not time, so that a planner that was paused declares nothing on waking. That is still only its own view.
So inside the change's turn it also requires that no owner's root shows a finished check that covers the member. Without that test (`C20.alone`) a planner with one broken link gave up a sound member.

The room that is checked is that of the members which answer, so a zone's outage is judged whole and not a node at a time.

## A node that returns

Its disk is what `accept-loss` takes back if a second is lost, so it is kept until the pool is whole (C24).

| Who wipes it | Verdict |
|---|---|
| The planner, with writes of zeros | A rival's late write would land after it had rejoined, and the disk would keep its identity. |
| The node, by watching the pool's directory | Every memory node would watch the pool for ever. |
| The node, when one CAS has put a mark with its identity at its start | Chosen at first. [A clone of the pool could send it](bugs/a-clone-erases-a-disk.md). |
| The node, when a mark has made it look at the pool for itself | Chosen. |

If no seats were dealt meanwhile, and undoing its departure moves one seat of a partition at most, it gets its own number and seats again. A new number would shift the ring, and far more would be copied.

That shortcut had a hole, which the drill `returning-members` found in one seed of 71. Seats were dealt after the new disk had been formatted under its old number, so it fitted neither way in. Such a disk is now dismissed again.
If it is another member's loss that comes between, the node waits for the next deal, or for an operator.

## Exposure

A root says which members a partition uses, but not how much is on each. Owners know, and report it as a metric. `status` must work without them, so it reads the indices of up to 256 of the partitions that use an absent member.
Pairing all segment headers by generation would be exact, but reads millions in a large pool, and counts garbage.

`can_lose_a_zone` wants live data within 75% of the room for two copies without a zone. With three equal zones that is a pool of four times the data, the least that was seen to take writes through an outage.

## Measured

Nine memory nodes in three zones held 100,000 keys of 1 KB, under 4,000 requests a second and `--after 3s`. One node of each zone was killed for good, 22 s apart. Each time `status` showed 45 to 49 MB exposed,
and everything had two copies about 5 s after the declaration. No request failed, none of 318,401 answers was wrong, and the longest wait was 78 ms. That is one run, on a busy machine.

## What failed

**Owners' requests flapped between two numbers.** A new keeper's notice had an earlier request to read the copies, and workers took whichever they had read last. So they read everything again and again, and
the repair never ended: 4 seeds of 400 in the drill `unattended-losses`. A command by hand could have met that too. Workers now take the greatest.

**The planner doubled a slow command's work.** On narrow links a command takes seconds to ask for its reading. The planner took that for silence, and asked for another, so owners read everything twice and the command gave up.
Now whoever comes second joins the first one's reading, and the planner waits three rounds.
