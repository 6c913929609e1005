# One queue, at the door

## The problem

A front took on 32 MiB of requests whatever the pool could serve. With clients that time out after 250 ms and try again, every answer came too late, and every retry joined the queue.
After a burst of 3 s, 2% of requests were answered, for as long as the run lasted. [Deferral](overload.md) counted waits in requests taken, so a slow pool made nobody late, and it deferred nobody.

## When to limit

| Option | Why not, or what it costs |
|---|---|
| A fixed limit of 400 requests | A trial answered 91% of capacity in the burst. But 225,000 requests a second that take 5 ms need 1,100. |
| Always admit 10 ms of work | Not built. With a sync of 20 ms, the limit falls to its floor. To size it, the front must know the wait that no queue causes, and it cannot see that while it is saturated. |
| Count only requests that no later one has overtaken | Not built. Cache hits overtake everything, so it would never close. |
| **Admit 10 ms of work, beyond the usual wait, once answers are being wasted** | Built (M18 to M21). A closed loop never meets it. The first 0.3 to 1 s of an overload is lost, and clients that never time out get no help. |

Deferral is deleted. It kept some connections prompt under a lasting overload of clients that never time out, and nothing does that now.

## Results

Each is one run, on a busy machine. Real processes had four cores, 100 connections of depth 512 to each node, and time-outs of 250 ms. The load was 60% of the closed-loop rate, then 150% for 3 s.

| Limit | Build | Of capacity, in the burst | Answered 6 to 11 s later | p99 under 100 ms after |
|---|---|---|---|---|
| The pool's links | 513b6629 | 1% | 2% | Never |
| The pool's links | Door | 87% | 100% | 4 s |
| CPU, 300 connections | Door | 99% | 100% | 6 s |
| The pool's links, through a gateway that shared their core | Door | 43% | 81% | Never |
| The pool's links, through a gateway; three nodes on one core | Door | 94% | **48%** | Never |

The simulator's `evening --burst 150 --patience-ms 250`, seed 0, gives these answers in the burst and in the 3 s after it. Its clients try again for 5 s, so their backlog outlasts the run.

| Limit | Before | Door | Door, with clients that wait 5 s |
|---|---|---|---|
| CPU | 31,299 and 29,093 | 36,314 and 36,935 | |
| `--member-rate 1500` | 6,910 and 5,592 | 30,389 and 28,409 | 45,992 and 47,454 |

## Wrong guesses

- **That a door which does not help should allow for longer waits next time.** One stall of 200 ms raised the span from 20 to 111 ms. The queue then kept the measured wait that high, and answers fell by half. The door now only opens, and rests.
- **That more answers than admissions show a queue that is draining.** Behind a slow disk, the door's own narrowing shows the same. It kept a fifth of the reads out. Answers must now also keep half their best rate.

## What is left

- **A gateway recovered only in part,** until [S251](rounds.md#gateways). In one trace, with the pool's links full, its door stayed narrow and 5 to 25% of answers were wasted. That is under the quarter that shortens the span, so the span kept widening.
  Answers fell from about 12,000 in 100 ms at a span of 15 ms to 7,000 at 45 ms, which points to reads that are sent twice. But with [C67](stalled-members.md) two runs on an overloaded machine still recovered only 49 and 64%.
- Owners have no door for their channels, so a gateway and direct clients do not share a node fairly.
- A read that has been admitted is still made if its client leaves, and the hedge's 15 ms still include its wait for a turn. Under the door, a read cost 1,170 pool bytes, as at rest.
- While over an eighth of requests are stalled, the door is open, and does nothing against overload.
- Pooled clients were not tried, so M21's gain is argued, and not measured. Nor was the cost of counting each answer.
