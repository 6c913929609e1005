# Eighty workers on two cores

The audit's scenario of 80 workers asks for eight cores. On two, [0.2.1 waited over 5 s](outside-check.md#eighty-starved-workers) in 4 runs
of 10, and partitions were taken from live owners. **Several causes of needless takeovers are gone, but the waits are no shorter, and may be longer.** The
scenario still fails on two cores, and was not changed. The last build compared here is a draft of 62404a4.

## Causes in Tenure

| Cause | Change |
|---|---|
| A complaint made while a memory node was down stood until the worker had been admitted again and had read: about six round trips. | The first greeting withdraws it (50a1716). |
| After a keeper's restart even a greeting took 2 to 5 s. The first node to be back was given the others' partitions, which then all moved again: one wait was 11.5 s. | For 3 s, shared complaints cause no takeover (3829f7a). |
| The planner resigned if others linked to a restarted member first. The next verdict came 3 s later. | It gets as long as any worker (8c0eb36). |
| The worst of a node's ten workers was compared with one link of the planner's, so overload looked like loss. | Stalls are judged against the best quarter of the nodes (8c0eb36). |
| A worker with any stall sent up to 30 test reads a second to that member, even on lanes that were receiving. | Only quiet lanes are tested (50a1716). |
| Between the releases, any stall at a keeper made each worker open links to eight homes, to look for a split. | It takes two signs of a split (62404a4). |

## Runs

Each had two cores of a shared virtual machine, whose other work changed from minute to minute. Compare only within a group.

| Group | Build | Longest waits, s | Takeovers from live owners | Warnings of stalls |
|---|---|---|---|---|
| Beside compilers | 0.2.1 | **5.2, 7.8, 8.1, 42.6**; two more failed with no figure | 22 to 86 a run | 77 to 166 a run |
| Alternating | 0.2.1 | 0.9, 1.3, 1.5, 1.6, 3.0 | 19 in all | 10 in all |
| | 8c0eb36, and a draft of it | 1.5, 2.0, 2.5, 2.5, 4.3, **6.0, 6.7** | 12 | 11 |
| Alternating | 0.2.1 | 1.8, 1.8, 1.9, 1.9, 2.1, 2.2, 2.3, 3.2, 3.6, 4.8 | 129 | 91 |
| | 3829f7a | 1.7, 2.3, 2.7, 3.1, 3.3, 4.5, **6.9, 9.9, 11.9, 12.0** | 71 | 23 |
| The same, through a one-thread proxy | 0.2.1 | 1.4, 1.6, 1.7, 1.7, 2.4 | 10 | 8 |
| | 3829f7a | 1.2, 1.5, 1.6, 1.9, 2.3 | 4 | 5 |
| Alone | A draft of 62404a4 | 1.4; three more runs were stopped unfinished | 2 | 6 |

The scenario also cuts links, so some of those takeovers were right. On idle machines, 8c0eb36 waited over 5 s in 2 runs of 6, and 0.2.1 in
2 of 6. On slower ones, 0.2.1 and d924150 each failed 5 runs of 5.

## The cost of the test's proxy

All six failures of the new builds in the table had their longest waits while a node was dead and its links were cut. The proxy has two threads for each connection, about
3,000 in all, and during a cut each that holds bytes or a close wakes every 2 ms. In one profile the test's own process took half of the CPU.
Clients then time out at live owners while the planner does nothing. Probably round trips exceed the lease of 250 ms, so that no lease is ever valid.

With `experiments/one-thread-proxy.patch`, neither build waited over 2.4 s. That makes the scenario easier, so it was not adopted.

The count of the proxy's threads also showed the last cause in the table. These runs had only a crash, and a crash during a cut:

| Group | Build | Threads | Longest waits, s |
|---|---|---|---|
| First | 0.2.1 | 2,683 to 2,985 | 3.7, 3.9, 4.7, **7.6** |
| | 8c0eb36 | 2,733 to 2,965 | 2.4, 3.1, 4.2, **5.4** |
| | 3829f7a | 3,279 to 3,807 | 1.5, **5.1, 12.7, 19.0** |
| Beside simulators | A draft of 62404a4 | 3,108 to 3,251 | **28, 38, 42, 54** |
| Alternating, beside simulators | 0.2.1 | 2,427 to 2,913 | 1.3, 2.0, 2.8, 4.4 |
| | That draft | 2,819 to 3,075 | 2.4, **5.5, 5.7, 11.3** |

## Wrong guesses, and what was not tried

- Retries every 15 ms looked like a storm. But each line has one attempt at a time, and a starved one took up to 0.9 s to fail. Backing off
  would save little, and would delay the witnesses of S15.
- Stall levels were suspected of the difference between 0.2.0 and 0.2.1. They do blame many nodes under heavy starvation, but three of the failures
  above had no warning of a stall and no takeover from a live owner.
- An idle worker's frames were not reduced, and its lanes still connect one after another.

## Worse than 0.2.1

With enough runs, the loss is clear. These alternated on 14 idle machines of two cores.

| Build | Runs | Passed | Waited over 5 s | Left clients unserved | Stopped at 200 s |
|---|---|---|---|---|---|
| 0.2.1 | 65 | 21 | 19 | 5 | 20 |
| 98f96ce | 67 | 11 | 10 | 18 | 28 |

Which change is to blame is not known. `experiments/starved-variants.patch` switches off the watch for splits, or the newer tests of links, or both. It ran
fifteen clusters at once on one machine of 32 cores, each pinned to two. That was too harsh to tell them apart: 1 run of 75 passed, and 0.2.1 failed all of its 15.
Most runs that left clients unserved had one election and under 100 takeovers, so in that setting the control plane was not thrashing. The variants
should be run on separate machines.
