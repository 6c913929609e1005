# One connection for all the members of a process

## The problem

A worker had a connection for each member and lane, and the guide's own layout has 72 members. One thread served 239,000 requests a second with 3 members, and 61,000 with 72. Its scaling signal rose to match.

A profile of one saturated worker showed why. The kernel had 21% of its samples with 3 members, and 38% with 72. It sent 0.016 frames a request with 3, and 0.31 with 72, on 371 sockets.

**The roofline.** A frame is a send and a receive at each end, and two packets. A verb in a frame is neither. A saturated worker takes 128 requests a turn, so with one frame a turn for each of three machines it needs
0.023 frames, 0.047 calls and 0.047 packets a request for the pool. With a frame for each of 72 members that is up to 24 times as much. A lone request needs two frames either way, since its seats are on different machines.

## Options

| Option | Verdict |
|---|---|
| One array with several threads | Existing pools would not gain, and all mutations would share one journal |
| All the members on one thread | Simple, but 96 workers send a machine more frames than one core answers |
| One connection, whose thread hands every verb to its member's thread | Each frame would wake up to 24 threads, and their replies would leave apart |
| That, but it reads the arrays itself, under locks | A reader that loses its core would stop the member's commits |
| **That, under versions** | Chosen. Nobody waits, and a read that meets a change goes the slow way |
| One confirmation for each process, such as a count of revocations | Not built. A lease ends with its own member's boot (C2), and a memory node knows only bytes. Once lease reads share a frame they are 0.04 verbs a request for a worker with a run of partitions, and their task is about 2% of a profile at worst |

Three choices keep the old guarantees.

- **Every link still dials its member's own address,** and only then moves to the trunk. Asking the trunk for a sibling would save a handshake. But then an address would no longer decide whom a link reaches, on which the rules for moved and copied disks rest.
- **A member sees a pipe where it saw a socket.** So order, replacement, placing, delays and limits are the same code. A process with one member has no port thread, and no pipe.
- **A strand's reads stay in order.** Nothing promised that, but a loaded node always did it. The drill finds a later read with older bytes within five seeds if they may pass.

Silence is now judged for a connection, and not for a member. A member whose thread alone stood still would count as a hung disk.

## What it gained

One worker on its own core, and three memory processes with the load on three more. The pool is in RAM and has 1 or 24 members in each. 17,000 keys of 1 KB, 90% `GET`, Zipf 0.99, a cache of 1 MiB, and 1,024 requests in flight on 16 connections.
Three alternating runs of 2 s, at a load average of 130 on 32 cores. The old build, 7efdb31b, is a release build and the new one is not, so compare counts and ratios.

| The worker uses all the members (128 partitions) | Before, 3 members | Before, 72 | After, 3 | After, 72 |
|---|---|---|---|---|
| Sockets | 26 to 40 | 371 | 26 to 36 | 26 |
| Frames a request | 0.013 | 0.23 to 0.24 | 0.013 | 0.018 to 0.021 |
| Its kernel time, µs a request | 0.9, 1.0, 1.1 | 4.4, 5.1, 5.0 | 1.2, 1.1, 1.3 | 2.4, 1.5, 1.7 |
| The memory processes' time | 1.4, 1.9, 2.2 | 12.6, 15.8, 15.7 | 2.1, 2.0, 2.2 | 14.1, 12.8, 11.4 |
| Thousand requests a second | 339, 294, 274 | 109, 79, 103 | 271, 269, 242 | 137, 186, 179 |
| Over that with 3 members | | 0.32, 0.27, 0.38 | | **0.50, 0.69, 0.74** |

| Its keys are one run of 43 partitions, of 1,024 | Before, 3 members | Before, 72 | After, 3 | After, 72 |
|---|---|---|---|---|
| Frames a request | 0.013 | 0.044 to 0.048 | 0.013 | 0.014 |
| Thousand requests a second | 241, 263, 169 | 172, 176, 144 | 197, 229, 209 | 137, 173, 129 |
| Over that with 3 members | | 0.71, 0.67, 0.85 | | 0.70, 0.76, 0.61 |

**Frames are at the roofline, and the aim of 0.8 is not shown.** A worker that keeps to a run of partitions had few frames already, and these runs show no gain for it. With the memory processes on only two cores, and `tenure bench` as the load, the ratio was 0.34 (one run).

Below saturation the pool's shape no longer shows. One worker of 24, at 20,000 requests a second, was 0.26, 0.23 and 0.29 busy with 3 members, and 0.27, 0.26 and 0.25 with 72. Before, 72 members cost 2.1 to 3.2 times as much.

## What else grew with the pool

With the trunk alone, a profile with call graphs still had these. They were changed together, and not timed apart from it.

| Share of a saturated worker | Was | Now |
|---|---|---|
| About 5% | Each look-up of a member searched a tree | A table by number |
| 2%, and 4% at 5,000 a second | The keepers were chosen from all the members at every beat | Kept until the directory changes, as is the count of departures |
| Under 1% | A member's place in the ring was searched for | A table |

## What is left

- **The memory side.** It spends 11 to 14 µs a request with 72 members, against 2, and a third of its samples are switches of threads. Each member has its own commits, so a batch of one or two mutations wakes a member, its disk's thread, the member again and a port thread.
  In the first table that was over two of the three cores, and probably the limit. Members that shared a thread and a commit would remove it, and the port threads do not depend on where a member runs.
- **Choosing a pair** for a new segment ranks every member (`preferred_members`). That is 2% of a worker with 72.
- **A hundred machines** still cost a frame for each that a worker uses. Only runs of partitions keep that number small.
- The two further wake-ups in a mutation's path were not timed on a quiet machine, nor was anything run on separate machines.

## How it was checked

- The simulator's drill `siblings` closes, restarts and hangs one member of three, and catches four sabotages. Outside drills and evenings, a third of its memory nodes start behind a port thread.
- `crates/memory/tests/siblings.rs` has real threads, and passed 20 times on busy cores. Without the second look at the versions it finds a torn read, and without the credit a slow member stops its sibling.
- Three processes of four members and three compute nodes went from 513b6629 to this build under a checked load, once with the memory nodes first and once in turns. No request failed, and no answer of 354,561 was wrong.
- With TLS, the same fleet had a memory process stopped for 3.5 s, another killed, and a compute node killed. No request failed, and no answer of 83,695 was wrong.
