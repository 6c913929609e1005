# A memory node that stalls for a moment

## The problem

A write needs both members of one pair, and a log left a member only once a sync had taken 60 ms. Replies keep their order, and every connection touches many pairs. So a worker ran only while all its members did.
[The verdict of slowness](slow-nodes.md) misses a member that stops for 20 ms in every 100.

The aims were a `SET` p99 under 10 ms from the first such stop, every request answered while each process is stopped for a fifth of its time, and no cost without stalls.

**What limits.** With no writes, 7efdb31b already met both aims: p99 was 2 to 9 ms with one member stuttering, and 99 to 100% were answered with all stopped at random. So confirmations and hedged reads keep up, and only appends and their claims did not.

**The roofline.** With six members that each stall for a fifth of their time, some pair is held up 74% of the time, and two seats of some partition 30%. The worker's own stops leave 80% of the rest.
So in-order connections can use 21% of capacity with pairs, and 56% with any two of three, plus what their windows cover (arithmetic). The test offers 60%.

## Options

At full size: 16,384 partitions, segments of 128 KiB, and 200,000 writes of 1 KB a second. `h` is the hedge's delay, and `s` is a sync. Only the first and the last were built.

| | Dodge: cut at once | Parked runs on all three pairs | Three copies | A spare copy of the run | **Bridge** |
|---|---|---|---|---|---|
| A late write takes | 2`h` + 3`s` | 2`h` + 2`s` | `s` | `h` + `s` | `h` + `s` |
| Bytes for it | about 200 KB | 6 KB | half more for every write | 1 KB | 2.4 KB, and 2 KB for each bridge |
| Space | half a segment each time | 4 GiB | half more | 2 GiB | 6 GiB |
| All members stall | no gain | gains, and needs 25 times the checkpoints | waits only while two of three stall | the same | the same |
| Covers a late claim, and the 60 ms before a cut | claims | no | yes | no | yes |
| C6 to C10 | same | C7 | all change | all change | same |

**The dodge** ([a patch](../experiments/dodging-stalls.patch)) races the three seats when a batch is late, and cuts if one stands out. A cut wastes half a segment, so logs must earn their dodges, and cannot keep up with members that all stall.
In the simulator it took one member's p99 from 21 to 3 ms, failed one seed of 40, and made p99 worse when all stalled at random. On real processes it gained nothing there (below).

**A spare copy** would put the late batch's own bytes on the third seat, and publish pointers to a place that only one copy has. Then a cut must rewind the log, or leave acknowledged writes with one copy. Reads, checkpoints,
history and every caller of `close_run` would have to know. A segment's end would still wait for its claim, which on a busy worker happens in nearly every stall.

**A bridge** (C61 to C66) leaves the log alone. Late batches go as plain writes to a side log on each other seat, and are served from memory until the log has them. So "saved" means what it did, and the cut, the cleaner and the copies' checks are unchanged.
An heir must hold two seats anyway, so it always has one that took the batch.

- **Fencing by the lease.** An entry is followed by a swap of the lease word for itself, and an heir revokes that first. So an heir only reads.
- **Closing by a root,** and not by a record in the side logs. A seat that goes back to an old disk would lose such a record, and stale entries would count again. A root comes back with the seat's trust.
  A mark in the log itself would save the root's 2 KB, but needs a hidden key that every heir looks up.
- **Only when one member stands out.** If neither copy has answered, the cause is most likely a shared disk, the network or the worker's own pause, and more writes would not help. For a claim, the seats race to show which.
- **The delay is two usual syncs, with no upper limit,** so that a loaded pool is not given more.

## What each change gained

Real processes on four cores of a busy machine, in development builds, with the pool in RAM. Each run is listed, and all are only hints. Every answer was checked.

| | Before | Dodge | Bridge |
|---|---|---|---|
| One of three members stops for 20 ms in 100, at 40,000 requests a second: `SET` p99 by second, ms | 25 to 30; 22 to 30; 17 to 26 until it was found slow | 4 to 23 | 6 to 11; 5.5 to 8.7; 3.4 to 8.7 |
| All stop for a fifth, three nodes on two cores, windows of 24: answered | 88%, 90% | 90% | 101% |
| The same, two nodes with a core each, windows of 32 | 68%, 64% | | 96%, 98% |
| The same, windows of 64, which raises the offered rate from 165,000 to 260,000 | 65% | | **81%, 80%, 75%** |
| Pool bytes sent for each write, in the stops against before, where all was answered | | | 6 to 18% more |

**So the first aim is met, and the second is not.** With windows of 64, bridges served 45 to 49% of capacity, against 39% without and the roofline's 56%. Shorter windows hold the measured capacity down, and so ask for less.

**Without stalls, the cost is not settled.** With six members on one core, 0.1 to 2.6% of writes were bridged. Three pairs of runs on a quiet machine, with release builds and one real disk under all members, gave:

| | Before | Bridge |
|---|---|---|
| A flood of `SET`s, thousands a second | 242, 240, 235 | 332, 314, 284 |
| Then the main mix at a million a second: `GET` p99, ms | 12, 18, 8.4 | 22, 14, 15 |
| Its disk writes, MB/s | 365, 373, 388 | 427, 419, 413 |

The extra disk writes may be bridges, or may follow from the faster flood. `bridged_batches` was not read.
In one run at 100,000 requests a second on a real disk, 0.2% of writes were bridged.

One fleet of 513b6629 was upgraded and migrated under load, with no failed request. It bridged only once it had level 5.

The simulator's `stalls` drill has three members, eight partitions and 1,500 writes of about 2 KB a second. Seed 4:

| Stopped for 20 ms in 100 | p99, ms | Bridged | Bytes sent for each write |
|---|---|---|---|
| None | 0.4 | 0 | 4,859 |
| One member, for the first 1.4 s | 2.4 | 14% | 5,523 |
| Each in turn | 2.5 | 40% | 6,628 |
| Each at random | 9.5 | 32% | 6,296 |
| A disk that all share | 23 | 5% | 5,297 |

With bridges sabotaged (`C61.late`), p99 for one member is 21 ms.

Two smaller changes came with it. Neither has been timed by itself.

- **C67.** A read's hedge counted its wait in the worker's own queue, so a saturated pool was sent reads twice. Starting the clock at the verb is not enough, since a full window takes 40 ms to drain. So the second copy is asked only if the first has stopped answering.
  In a flood of 200 reads over narrow links, the bytes read fell from 1.67 and 1.83 times the values' to 1.47 to 1.49, pages included. On busy cores 3 runs of 20 gave 1.6 to 2.5. That was probably [B660](bugs/B660-queued-member-lags.md), and the test now runs in simulated time.
- **The usual sync** was the slowest fifth of a member's beats. With a fifth withheld, that is a stall. It is now at most four times the quickest fifth.

**Promise 3 holds.** Only writes in flight go to a third member. No stored value is read or copied.

## Wrong guesses

- I put bridges under a shared disk's stall down to late claims, and built the race for those. The count did not change. The simulated disks resume up to 5 ms apart, so one member really did stand out.
- Naming a new side log in its seat seemed to fence its first entry. But a freed segment is often the next to be claimed, so the seat may name that index already. Every entry now checks the lease.
- An heir makes a bridge one batch, so I had it erase the time of any stamp there. An archive then lacked 3 seconds of 40 under faults (B640). Now a stamp can only open a bridge, and a later one waits for the log.

## What is left

- A write still waits while two of its seats stall, and at full size a worker has more members for that to happen among. To pass the roofline, side logs would need more members than an heir has seats, and reads a third copy.
- Read `bridged_batches` in the main mix at a million a second on a real disk. If over 1% of batches are bridged, time `LEAST_LATENESS` at 4 ms.
- Nothing has run on separate machines, where the network stalls far more often than the disks do.
- In the simulator only the model catches the sabotage of C64: a seat would have to restart and be trusted again within one bridge.
- An heir that finds a bridge needs a segment, from the reserve if need be. If even that is spent, the takeover fails and is tried again. Bridges open only while there is room.
- `accept-loss` drops an open bridge if the seats that are left cannot say whether it had closed. Since C81 that takes the loss of two machines.

## The models

`crates/model/src/bridges.rs` has two batches, two bridges, three seats of which one may go back to an empty disk, and an heir that goes by any two or all three. It has 9.2 million states, finds no fault, and finds each of ten flaws.
It has no second heir, no moves and no suspensions.

`crates/model/src/runs.rs` has three seats, an owner that may cut or give up a new run at any step, batches and roots that land at any later time, and heirs that go by any two seats and either copy.
It checks that an heir serves every acknowledged batch and no refused one, that two heirs serve the same, and that all of it is on two disks. It found no fault in C6 to C9, and finds each of twelve flaws.

| Batches | In flight | New runs | Heirs | States | In CI |
|---|---|---|---|---|---|
| 3 | 3 | 1 | 1 | 1.4 million | yes |
| 2 | 2 | 2 | 1 | 1.6 million | yes |
| 1 | 1 | 1 | 2 | 0.6 million | yes |
| 3 | 2 | 2 | 1 | 11.7 million | no |
| 2 | 2 | 1 | 2 | 6.0 million | no |

It has no restarts, no batch that spans segments or is kept in place, no freeing, and no writes by an heir's clients.
