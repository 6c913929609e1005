# On separate machines, with all their cores

## The questions

On one machine a packet costs a few microseconds, and on rented ones far more. So two questions need separate machines, and their answers decide what is still to be redesigned.

1. Do fewer packets close the gap of three times to Valkey, when both stores use all cores of the same machines? If not, what is the limit: packets, bytes or the nodes' own work?
2. Does [holding frames](holding-frames.md) pay there? On one machine it only costs latency.

The smallest cluster that answers them has eight servers, since a pool needs three hosts and should be the smaller part, and enough load machines not to be the limit.

## The run

Eight servers and eight load machines, each of 4 cores (AMD EPYC). Their network was tunnels in user space, with round trips of 2 ms, and the host withheld about half a core from each.
Tenure at d35bfb9 had three memory hosts of two members, and five compute hosts of three nodes. Valkey 9.1 had two primaries and two replicas on each of the same eight, with `appendfsync always`.
There were 4 million keys of 1 KB, with 90% `GET` at Zipf 0.99 and caches of 1%. **Each figure is one run of 10 s.** No answer was wrong, and no request failed.

| | Tenure | Never holding frames | Valkey |
|---|---|---|---|
| Saturated, thousand a second | 497 | 516 | 1,182 |
| Pool bytes and frames a request there | 1,009 and 0.07 | 971 and 0.08 | |
| `GET` p50 and p99 at 400,000, ms | 53 and 176 | 56 and 173 | 11 and 42 |
| Frames a request there | 0.11 | 0.14 | |

The script killed the first build's compute nodes as each of its runs ended, to start the second's. So its last second has waits of 2 s and writes of unknown outcome, which are not the product's.

## What it shows

**We expected packets to be the limit. It seems to be bytes.** One bare TCP stream between two machines carried 137 to 379 MB/s, and 222 in the median. Saturated, a compute host moved about 205 MB/s and a Valkey host about 185.
The nodes themselves used only 1.6 cores of a compute host's four.

| Bytes on the servers' links, a request | Tenure | Valkey |
|---|---|---|
| To and from the client | 1,050 | 1,050 |
| Misses, at both ends | 2 × 440 | |
| Writes, at both ends: two copies and cleaning, or one replica | 2 × 480 | 2 × 100 |
| Index and confirmations | 2 × 80 | |
| In all | 3,050 | 1,250 |

The pool's total is measured, and the rest is arithmetic. It predicts a ratio of 2.4, and 2.3 to 2.4 was measured.

- **Where links are the limit, this design cannot reach Valkey's rate.** With every read cached and no cleaning it would still move 1,450 bytes. Larger caches and a larger pool are the only levers, and neither was tried here.
- **Holding frames gained nothing that one run can show.** A round trip of 2 ms already gathers requests. It stays for the packets and cores that it saves on fast networks.
- A run with short values would test the explanation, since the gap should then change.

## Short values, and larger caches

A second run, at 65813d0e, had eight servers of 6 cores, from each of which the host withheld about 1.5. Each figure is one saturated run of 15 s, with no wrong answer or failure.

| Thousand a second | Tenure | Valkey |
|---|---|---|
| 32 B values | 1,015 | 2,331 |
| 1 KB values, with caches of half the data | 622 | 1,014 |

**Short values left the ratio at 2.3, so bytes are not the whole explanation.** Larger caches brought it to 1.6, though four of Tenure's twenty nodes were on a starved host, and were avoided.
The script ran `tenure status` every second, which loaded Tenure's links and not Valkey's. The round with 1 KB values and caches of 1% failed while loading, and its log was lost.
