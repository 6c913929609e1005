# A compute node's request path

## The problem

A request (90% `GET`, 44% of those misses, 1 KB) ran 10,600 instructions, in a flat profile. But `perf` put the time in a few
first touches: the index, the cache's table, the lines, and whatever followed the copying of a reply.

## The roofline

"Least" is an estimate. Instructions are Callgrind's, in user space, of one saturated node with 160,000 keys. Hit and miss are solved
from two runs of `GET`s, with 45% and 98% misses. Valgrind slows the node, so timed upkeep counts for too much, above all in a put.

| | Instructions: least | Spent | Socket calls, pipelined | Copies of the value: least | Made |
|---|---|---|---|---|---|
| Hit | 1,200 | 5,900 | Under 0.07 | 1, to the socket | 3: scratch buffer, reply, socket |
| Miss | 3,000, with 800 of checksum | 12,000 | 0.09 | 2, from and to a socket | 4, and 1 if it is cached |
| Put | 4,000, and cleaning | 24,400, with cleaning | 0.13 | 4: in, batch, two sockets | 6, with one for each link's outbox |

Unpipelined, each request needs a read and a write of its own. A put's largest parts are index pages (3,300), checksums (1,800)
and choosing victims (1,100 and more). Its append still takes a task, a timer and several allocations.

## What we tried

The machine was heavily loaded. So old and new nodes ran **side by side in one cluster**, and the figures are `perf`'s nanoseconds
a request in the functions concerned. Each is one run, and like nodes differ by up to 40%.

| Change | Before | After | Kept |
|---|---|---|---|
| Loads take each step of the index together, with prefetches | 305 | 150 | yes |
| Replies in allocations of their own, not cut from an arena | 285 | 240 | only with the next |
| The next reply's memory is prefetched | 400, with `memmove` | 210 | yes |
| Note that a reply is no error while it is warm | 124 | 12 | yes |
| Start eight requests together, prefetching slots and entries | 235 | 290 | yes; see below |
| Prefetch the line, job and operation of the next answered loads | 185 | 150 | yes |
| Prefetch a reply's place; a copy of `execute` for one key; rewind the ring of unconfirmed jobs | 250 | 160 | yes |
| Code index pages a word at a time (instructions to decode and encode one) | 25,200 | 20,000 | yes |
| Box the jobs (`experiments/boxed-jobs.patch`; all user time) | 2,375 | 2,540 | no |

The eight requests' own gain is unproved: their functions also took over stalls from the reply's copy, and some of `memmove`'s gain is theirs.

All user time went from 2,950 to 2,500 with the first six and the pages, and from 2,570 to 2,400 with the seventh. In a last run of
all against none it was 1,755 against 2,010, but the new nodes' kernel time was higher by as much (1,565 against 1,235), perhaps
because they waited for a slow old one. Four alternating runs of one node gave 320,000 to 606,000 a second against 263,000 to
617,000. **So a gain in throughput has not been shown.** Instructions rose, to 11,500 after the first six.

## Wrong guesses

- That atomics were dear. Without them the same stall moved to the next load that could not be forwarded from a store. Both only
  waited for the reply's cold stores.
- That prefetching is useless under nested paging ([earlier](05-cpu-per-request.md)). It helps if several keys' misses are asked for together.

Not tried: one iovec for adjacent replies, lines shared by all partitions, and a cheaper append.
