# One budget for every request

## The problem

In 0.2.2 a request ran in one step, with every value that it named in memory. A transaction of 400 `COPY`s of 4 MiB ran each
owner out of memory in turn. One of 50,000 large `GET`s stalled other clients for 7.9 s, and one of as many `HSET`s took 32 s.
Limits on a request's size did not help, because a few bytes can name 4 MiB.

Two needs pull apart. A worker that is silent for a small fraction of a second is deposed, so a turn should last about 30 ms at
most. But what 0.2.2 answered within a second must still be answered.

## Options

| Option | |
|---|---|
| Refuse whatever does not fit one turn | Not built. 0.2.2 answers a transaction of 5,000 `HSET`s in 0.2 s, and 16 `COPY`s of 4 MiB in 0.4 s. |
| A price for each command, checked beforehand | Not built. Sizes are unknown until values are loaded, and a script has no price. |
| Execute on another thread | Not built. The simulator could no longer run the shipped code, and memory would still need a bound. |
| Slices, within one budget of bytes and time (kept) | A job's place in its keys' lines already is a lock, and nothing is staged until it ends. |

The budget is 144 MiB because an `MGET` may return 64 MiB, and holds its values too. A job first tries to run on the spot, and gets
a task only if that proves costly, so an ordinary request pays a few comparisons. Their cost was not measured. The price for a value
over 256 KiB that is not cached is one more round trip, for its head.

A script can use the same means: ask `Keys::must_stop` from a hook, `suspend` its coroutine, and run each command through a `Sequence`.

A budget for each request does not bound a pipeline of them, so costly jobs also share a worker's room. One that finds none lets go of
everything and begins again when there is, which rules out deadlock.

For a partition that one hash tag has filled, the choice was between a checkpoint that is written as it is merged, and a limit. The first
changes how a cycle claims its space, and was not built. The cycle now yields, its tail is at most 60,000 changes before a checkpoint
is due, and puts stop at 12 million keys. Such a partition rewrites its index more often than before.

## Figures

One run each, of the development build, on a shared virtual machine whose load average was 27 to 38 on 32 cores. Turns are CPU time,
from `experiments/turn-meter.patch`. 0.2.2 had one copy, and this build two, except in the last row.

| Request | 0.2.2 | Now | Longest turn |
|---|---|---|---|
| 16 `COPY`s of 4 MiB, in a transaction | 0.39 s, 153 MiB | 0.53 s, 99 MiB | 25 ms |
| 5,000 `HSET`s on one key, in a transaction | 0.20 s | 0.03 s | Under 10 ms |
| 65,535 `SET`s, in a transaction | 0.11 s | 0.20 s | 23 ms |
| `MGET` of 65,535 keys | 0.56 s, 148 MiB | 0.38 s, 71 MiB | 28 ms |
| 100 pipelined `APPEND`s to different values of 4 MiB | 0.95 s, 283 MiB | 1.75 s, 73 MiB | 18 ms |
| `EXISTS` of 65,000 keys of 233 bytes | | 0.19 s | 57 ms |
| `HGETALL` of 372,000 fields | | | 35 ms |
| `HGETDEL` of 65,000 of those | | 0.21 s | 72 ms |
| Filling one hash tag to its limit | | 32 s, 299 MiB, no takeover | 42 ms |

## Wrong guesses

- That charging jobs was enough. A job that waited for room left its value in its line, and the 100 `APPEND`s took 305 MiB.
- That giving a cycle's entries back in pieces would shorten its turns. With that, and tails of 100,000, turns lasted up to 97 ms.
- That encoding a large batch was slow because of the copy. Touching its pages beforehand took the turn from 68 to 16 ms.

## The review of every command

| Found | Now |
|---|---|
| `SETNX`, `MSETNX`, `TYPE`, `TTL`, the target of `COPY` or `RENAME`, and a `SET` in a mixed transaction loaded whole values | Heads only |
| `COPY`, `RENAME` and `EXPIRE` copied the value each time; `SETRANGE`, `HDEL`, `HGET` and `HLEN` were quadratic in a transaction | Shared, in place, or indexed |
| `MGET` and `HMGET` wrote up to 64 MiB in one step | A value at a time |
| A job of many keys looked at all its lines whenever one of them moved | It remembers how far it had looked |
| Pipelined writes of large values filled a batch in every partition at once | They share the worker's room |
| A forwarded reply was copied at both ends, in 92 ms; a quick reader's socket took any amount at once | Not copied, and 2 MiB at a time |
| `CONFIG GET` and `SCAN` compiled any number of patterns of any length: 114 ms for 6,000 | Limited; only the last `MATCH` is compiled |
| A `WATCH` of over 28,000 keys pushed out its own versions, so its `EXEC` was always null | Versions age only between operations |
| Each `DBSIZE` held a partition's whole index | It counts as it merges |
| Patterns, inline commands, the parser and `INCRBYFLOAT` | Already linear or bounded |

## Large writes

The seeded test once had a bystander wait 1.76 s. With each append's phases logged, the long waits on an unstarved node were all of small writes in the
partition of a 58 MB batch. That took 0.3 s to reach two copies, and longer on a busy disk. Two things made it worse.

- All of the batch was queued on the worker's two links at once, so its other partitions' reads and writes waited too. Now 4 MiB are unanswered at most.
- The batch's own bytes made a member look as if it lagged, and it was then written again elsewhere: 785 ms in one run. Now a large write waits as long again as it has taken.

One client wrote 60 MiB twelve times, by `COPY` in a transaction. These are the median and the longest of the others' waits meanwhile, in ms: two alternating
runs of development builds, with three memory nodes on one virtual disk and a load average of 23 to 27 on 32 cores. The two changes were not measured apart.

| | The batch | `GET` in another partition | `SET` in another | `SET` in the same |
|---|---|---|---|---|
| Before | 544, 1,772 | 153, 356 | 184, 719 | 574, 1,829 |
| | 550, 1,307 | 166, 308 | 180, 665 | 566, 1,320 |
| After | 402, 713 | 29, 57 | 35, 324 | 424, 703 |
| | 502, 1,171 | 32, 50 | 45, 317 | 510, 1,194 |

The last column still follows the disk. It would not if a large batch were written to segments of its own while the log went on, and then linked by one small
CAS. That needs no new format, but two appends in flight in one partition, which rule C6 forbids. It was not built.

## What is left

- Taking on, staging and appending a request of 65,000 keys are each one step, and so is one command on a hash. The last rows above are the worst found.
- A request for a key of a costly job waits for that job, for up to its second of execution and its loads.
- Replies count against the clients' buffers once they are made, so a pipeline of large replies that is read slowly can still lose its connection.
- No test in the suite reaches 12 million keys. That row was measured with a throwaway program.
