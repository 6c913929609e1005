# Noticing an old disk without a thousand writers

## The problem

A memory node that comes back from a snapshot looks healthy, and would serve old values as if they were new.
Only someone who saw its later state can tell. Compute nodes see it in every reply, but they have no disk and
may all restart, so what they saw has to be noted on other memory nodes. A note is useful only if it is recent,
and there may be a thousand workers that all have something newer to say.

## Options

| | Who writes a note | Cost |
|---|---|---|
| A | Every worker, every 100 ms, whenever it has seen something newer | Measured below |
| B | Whoever wrote it last; others step in only if it lacks what they saw 250 to 750 ms ago | Measured below |
| C | The planner | Not built. It does not talk to every member, and safety would lean on the control plane |
| D | Notes on every member, not three | Not built. Each worker would need a connection to every member |

`cargo run --release -p tenure-pool --example witness_cost`, one run each: four memory nodes, one written to all
the time, and all workers on one thread of a 32-core virtual machine that was also compiling. A is
`experiments/every-worker-notes.patch`. Six of each worker's verbs a second follow the directory.

| Workers | A: verbs/s a worker | B: verbs/s a worker | A: notes written/s on a keeper | B: the same |
|---|---|---|---|---|
| 1 | 64.8 | 10.8 | 9.8 | 9.8 |
| 10 | 64.8 | 10.4 | 9.8 | 9.8 |
| 100 | 43.2 | 10.4 | 53.0 | 9.6 |
| 1,000 | 28.8 | 10.4 | 20.6 | 9.8 |

B was chosen: its notes are as fresh as its one writer's interval, for a third to a sixth of the verbs, and both
figures are flat.

The guess was that A's written notes would grow with the fleet. They did not: workers whose timers fire together
read the same note, one CAS wins and the rest fail, so the waste is in verbs and not in syncs. All workers here
share one thread, which lines their timers up more than real machines would, so this flatters A.

## What else had to be decided

**Notes are read over connections that have not been checked.** Checking a keeper needs the notes on the other
keepers, which is a circle. An old keeper can only show older notes, and those never refuse an honest disk.

**A keeper that is down is not waited for.** Otherwise one dead memory node would stop all the others from being
used by a new compute node. The price is a window in which an old disk is admitted, so every later read of the
notes checks again, and closes the links if one contradicts them.

**Accepting a loss raises an incarnation number; it does not erase notes.** Running workers remember the lost
history too, and would write it back. With a number, their memory is simply outranked, and the disk that was
given up is refused in its turn if it ever reappears.

## A witness that nobody asked

Notes lag, so after a short rollback some workers admit the disk that others refuse. The first answer was an
objection on the disk, which workers that saw the restart polled for. That left three ways to a wrong answer:

1. A log can end on a member that is not its home. Its owner could hand it over through the healthy home without
   touching the old disk, and the receiver would read a shorter log that validates.
2. A worker that started just after the restart never polled. It could take over from a witness at any later time.
3. A rollback to before a revocation revived the lease of an owner that had seen nothing.

The `short-log` drill shows the first with the giver's note turned off. With the heir's check turned off, the simulator
gave a wrong answer once a new node joined while the witnesses were slow to reconnect, as in the second. The third is from reading.

| Option | Why not, or why |
|---|---|
| Wait before admitting any new start | It slows every honest restart, and a slow witness still loses. |
| Put the log's end in the giver's root | It changes a released format, and a short log would look like damage to one partition, not an old disk. |
| The giver checks each member before it changes the root | The rollback can come between that check and the receiver's read. |
| The giver leaves a note on the home, and new owners read it | **Chosen.** Every member already has room for notes. A log that is all at home needs none. |

None of the others was built. A handover is now safe whatever the timing: a receiver that sees the giver's root sees
the note, which was written before it. A takeover cannot be, since its point is that the owner is silent. The heir
looks for an objection as late as it can, after its wait, which costs it one round trip.

## A witness that could not reach the disk

One seed in 400,000 (73006135 at `3b95897`) gave a stale read. Both witnesses were cut from the old copy for 516 ms, and a new node's
takeover ended half a millisecond after their objection was sent. We first thought that the heir need only read the keepers' notes
too. The trace showed that this would have found nothing. The newcomer had at once replaced the note by one of the new start, and
the witnesses, who could reach the keeper all along, may replace a note only by a later point of the same history.

| Option | Why not, or why |
|---|---|
| A second slot in each note, for a dissent | It changes a released format, and a worker of the last release would erase it. |
| Let a witness overwrite a note of a run that it never met | It breaks S15: after an honest restart the note would go backwards. |
| No takeover for 1.5 s after a start | It needs no help from the owner, but every cold start would wait that long. |
| Leave the old run's note for 1.5 s; an owner in trouble notes at once; the heir reads the notes after its wait | **Chosen.** It adds a round trip, and only just after a restart. Notes still trail by at most 1.5 s. |

Only the last was built. Chance seldom finds the case: with cuts of up to 1.9 s, 5,984 seeds of the old code all passed. The
`cut-witness` drill fails on its second seed with either the delay or the heir's reading turned off.

## A witness just after another fault

That fix had a cost that nobody had counted. Seed 321005511 of `old-disk` at `22fa644`, one in about 6,000, restarted a memory node
honestly and rolled it back a second later. The owner could reach a keeper, but was still leaving the notes to the witnesses of the
run before, and its heir served an old value.

We first blamed the owner's connection to another keeper, which a power cut had left hanging. The note's time gave it away: it
appeared 1.5 s after the owner had admitted the restart. The first suspect was a fault too, and reading turned up a third. The
`cut-witness` drill now draws all three, and gives an old value with any one fix turned off.

| What held the witness up | Chosen | Not built |
|---|---|---|
| The 1.5 s after a restart | A worker that has lost touch with the member waits only one lease, by when the owners of the run before have spoken | No wait at all, which would let a newcomer's slow renewal shut them out |
| A hanging connection to the keeper, given up only after 2 s | After a third of a lease it also tries a new one, if the member is silent too | A new connection for every note, which is a thousand handshakes whenever a renewal is slow |
| Admission waited 1 s for a silent keeper before it objected | A disk that lacks what the worker saw itself is refused without the notes | |

Letting the simulated cluster settle for 2 s before each rollback would have hidden all three.

## As built, at `ec2260f`

`accept-loss` gives every lease word, board word and free header on the member a new stamp, and raises its incarnation. From then on,
every disk of an earlier incarnation is refused. Each partition that uses the member gets a checkpoint of all that can be read, and an
empty log. The segments that it keeps are claimed anew, so that no free which was decided in the lost history can strike them, and the rest are freed. While the
command holds a partition, its promise's token starts with `MEND` and the offer words change every 0.1 s. Heirs keep off until that has
stopped for 1 s.

Notes trail a busy member by about 0.1 s, and a quiet one by up to 1.5 s. Running workers know more, so a worker
may admit a disk that another refuses. These keep it from serving what the other knows to be old:

| When | What happens |
|---|---|
| A worker refuses a disk | It writes what it saw into the member's note about itself, without waiting for the keepers. Every admission reads that **objection**. |
| A worker has seen a restart, or a start that the notes do not know | It looks for an objection every 50 ms for 5 s. At all times it looks at one member in use every 0.5 s. |
| A worker admits a start that the notes do not know | For 1.5 s it leaves the last run's notes alone, so that witnesses who cannot reach the disk can still add to them. If it loses touch with the member itself, it waits only 0.26 s. |
| A member on which an owner holds a lease falls silent | The owner notes at once what it has seen of that member. If a keeper is silent for 90 ms, it also tries a new connection. |
| A partition is handed over or released | The giver must reach the home to change the root. For each other member that holds part of the log, it first leaves a note on the home. |
| A partition is received | If its log ends away from home, the receiver reads that note and the objections before it serves. |
| A partition is taken over | The revocation is noted at once. The heir reads the same note and objections before it serves, and after an unknown start the keepers' notes too. |

With one copy of the data, **a rollback that is newer than every surviving witness cannot be seen**:

- An owner that is frozen, or cut off from both the disk and the keepers, until its heir serves is no witness beyond its notes.
- Nor is one that is cut off from the disk, if the memory node had started less than 0.26 s before the rollback.
- A pool of one member has no notes, so only workers that stay running can notice.
- A keeper that does not answer within 1 s is not waited for; an heir waits 0.4 s. If its note later contradicts a
  member that is in use, the member is refused from then on.

### Cost

From `cargo run --release -p tenure-pool --example witness_cost`: four memory nodes, one of them written to
all the time, and all workers on one thread of a 32-core virtual machine that had other work. Looking for
objections adds two verbs a second.

| Workers | Verbs a second from each, for notes and the directory | Notes written a second on a keeper | Until all are using a restarted member |
|---|---|---|---|
| 1 | 10.8 | 9.8 | 7 ms |
| 10 | 10.4 | 9.8 | 11 ms |
| 100 | 10.4 | 9.6 | 24 ms |
| 1,000 | 10.4 | 9.8 | 271 ms |
