Status: partly fixed. [A second cause](#one-slice-a-turn-m13) is mended, but the aim of 1 s has not been shown.

# B123: shrinking from 96 compute nodes to 24 makes requests wait over 5 s

- **Found by** running the evening's growth and shrink at full count on one idle machine: 200,000 requests a second, 2 million keys, and servers on 16 of 32 cores. The commands are in [the known bugs](../../tests/known-bugs/README.md#shown-by-other-commands).
- **Showed as** these longest waits, in three alternating runs:

  | | `8dd6fd5` | `88ad09c` |
  |---|---|---|
  | 96 to 24 | 3.6, 3.1, 3.6 s | 5.6, 7.9, 7.1 s |
  | 24 to 96, then 4 killed (K29) | 9.0, 9.6, 10.6 s | 9.4 s, 4.0 s, and 3 requests that failed |

  No other request failed.
- **One cause** is [K29](K29-growing-on-busy-cores.md)'s, and is fixed: busy memory nodes were taken for failing ones.
- **What is left.** With 100 processes on 16 cores, a memory node is sometimes so short of CPU that one turn takes it 200 ms. That is often so before any node leaves.
  Appends then take most of a second, a move stops its keys for as long, and clients' queues grow.
- **Not found:** a commit that made it worse. Runs of one build differ by three times or more.

| Build | Longest wait of each run, s |
|---|---|
| `8dd6fd5` again | 1.3, 2.3, 3.4, 3.9 |
| Before the fix, traced | 3.7, 4.2, 5.5, 7.9 |
| Fixed, by the very command | 2.2, 2.8, 3.2, 4.1, **5.6** |
| Fixed, traced or in runs of 14 s | 1.2, 1.4, 1.8, 2.0, 2.2, 2.3, 2.7, 2.7, 4.4, 4.9 |
| Fixed, with `--memory-cores 4` | 0.6, 0.6, 0.6, 0.7 |

No request failed in any of these.

## What did not help

| Tried, beside the fix | Longest waits, s |
|---|---|
| No verdict of lag under 3 s | 1.2, 8.7, 8.8, 9.0 |
| Giving partitions to nodes whose beats are late, so that fewer moves are withdrawn | 2.5, 3.2, 3.5, 4.0 |
| Applying more of a commit in each long turn of a memory node | 2.9, 3.0, 3.5, 3.7, alternating with 1.2, 1.8, 2.2, 2.3 without |

B49's windows and B51's connections were the first guesses. No traced node missed another. The windows were not varied.

## Also seen

- Nodes pass in and out of the planner's list of late ones, and each change withdraws their moves: up to 50 in a run.
- Now and then a receiver is given a partition, runs out of time to append its last batch again, and has to take it over from itself.

## Who gets the cores

Two later runs with a million keys, on 16 cores, failed no request and waited up to 4.0 and 6.3 s. The second's host withheld much CPU time, and its longest wait came before any node left.
While waits were longest, the kernel gave the compute nodes 12 to 13 cores. The four memory nodes ran for 1.6 to 2.1 cores' worth, and waited for about 3. In the first run they had been getting 3.9 while loading.

With 40 nodes on three cores, `nice 10` for the compute nodes took the memory nodes from 0.5 of a core to 0.9. Waits were too short there to show a gain.
At full count, one run with it waited 2.0 s and one without 3.7 s, but the host withheld twice as much from the latter. It was not made the default, since compute nodes would then yield to any other program too.

## One slice a turn (M13)

Less CPU should only have made larger batches: by arithmetic, the memory nodes still had several times what the load needs. But a turn answered every connection's reads, and applied or wrote back only one slice, of 256 KiB at most.
With turns of 8 ms that is about the 30 MB/s that this load writes to each. Beyond it mutations queue without bound, beats among them.

A slice of either now grows with the wait before it. The earlier try above did that only for commits, and left write-back as it was. Loading at a start keeps its fixed slices, since nothing piles up behind it.

| One run each, unless two are given | Before | After |
|---|---|---|
| 72 nodes become 18, on three cores and in RAM, at 50,000 a second: failed | 2,958 | 0 |
| Longest wait before the leave, and during it | Over 9 s | 0.4 and 1.1 s |
| `GET` p50 before it | 360 to 450 ms | 30 to 55 ms |
| 96 become 24, on 16 cores and on disk: longest wait, with no failure | 1.6 s, on a quiet host | **3.4 and 6.0 s**, on one that withheld 15 cores |

The last row compares nothing. The test is `long_turns_do_not_hold_a_batch_to_one_slice_each`; write-back's half has none.
