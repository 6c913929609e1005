# Checking every answer

## The problem

One wrong answer makes a run's score zero, so the benchmark must check all of them, at the rates we want to claim:
millions a second, for a minute, with one key taking 6% of them or more. A general linearizability checker searches for
an order, which is exponential in the number of overlapping operations. A pipelined hot key has thousands.

## Options

| Option | Why not, or why |
|---|---|
| A search (Porcupine, Knossos) | Exponential on exactly the keys that matter; see the last section |
| Counters: a read must be no older than the last acknowledged write | Needs one writer a key, or shared state between threads, and misses a new value followed by an old one |
| Unique values, and intervals (Gibbons and Korach) | Exact and O(n log n). **Chosen** |

Every attempt at a write has its own identity, in the value. That has a second use: an attempt that was redirected or
refused leaves no record, so a server that says "not applied" and applies it is caught when anyone reads it.

## Deletes

Absence is not a unique value, and the interval method does not cover it. The first idea was to accept an absent key if
some delete could have come just before. That lets one slow delete explain absent, present, absent. What we built is a
greedy sweep that puts off every operation as long as it can. We have no proof that it is exact. It agrees with a
brute-force search on all of 50,000 random histories of up to eight operations, over 10,000 of them good and over 10,000
bad. That comparison is a test.

An expiry becomes a delete that may happen between the deadline and the time when the value has certainly been
overwritten. This is looser than the truth when writes race. On 50,000 random histories with expiry it refused no good
one, and the test holds it to passing under 2% of the bad ones.

## During the run, or after it

The generator only appends 32-byte records. Latencies, excuses and the effect of each event are all computed afterwards,
when it is known which slots moved. On 16 cores of a busy machine, 61 million operations took 4.4 s to check. The price
is memory, about 2 GB for those. A streaming checker would bound it, but would take cores from the generator while it
is being timed.

## Several machines

Clocks differ by tens of milliseconds, a hot key is overwritten every 50 µs, and the records of a full-size run come to
about 8 GB, too much to bring together. So all keys but the hottest belong to one generator, which checks them exactly
by its own clock. For the shared keys, any subset of a good history is good, so each generator exports only what could
show a stale read across machines. In a run of three generators and 815,000 operations, each one's file was 724 KB.

## Why the simulator has another checker

Neither can do the other's job. The interval method needs every write to be blind and on one key, so it cannot judge
`MULTI`, `INCR` or `APPEND`, which the simulator must. The simulator's search is too slow for a hot key. On 20,000
operations of one key, a tenth of them writes, it took 0.04 s with about 16 overlapping, 0.28 s with 256 and 13 s with
4,096 (one core, at `be3e4ef`). The simulator could use the audit's search instead, but then one mistake would hide a
bug from both.
