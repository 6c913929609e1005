# B160: suspensions come later than the manual says, and a restart meanwhile stops every key

- **Status.** The first cause is fixed, and the second is open. It is what [B70](B70-restart-while-one-is-down.md)'s fix leaves, beyond its stated limits. 0.3.0 suspends nothing, so it is no regression.
- **Found by** fault testing of that fix with more partitions, and with compute nodes that restart.
- **Shows as** no key being served until the first memory node returns, when a second restarts well after the stated time.

  | Partitions for each thread | The first node | The second restarts after | Keys served |
  |---|---|---|---|
  | 32 | is killed | 5 s | all |
  | 512 | is killed | 2.2 s | none |
  | 683 | is killed | 2.5 s | none |
  | 2,048 | is killed | 5 s | none, in 2 runs of 2 |
  | 2,048 | is killed | 10 s | all |
  | 32 | is frozen | 50 s | all |
  | 32 | is frozen, and the compute nodes restart 20 and 25 s later | 50 s | none |

- **Promise.** Owners suspend a node's seats "within two seconds if its port is closed or its disk is refused, and otherwise after about 40 s". Keys wait only if a second restarts before then.
- **Causes.**
  - No owner suspends anything until all 32 sampled partitions of the *other* owners have marked their checks (`hearsay.rs`). A mark is made by `start_check`, which a worker runs for at most `MOST_CHECKS`, 32, partitions in a tick of 100 ms.
    So the wait is about 1 s, and 1 s more for every 320 partitions of a thread. By that rule, 16,384 partitions on three threads need 18 s.
  - A silent node's 30 s count from each worker's own first failure (`failing_since`). A compute node that starts meanwhile begins again. The load `suspensions` met this too (seed 9105, `memory_faults=silent`).
- **Fix.** An owner marks its root in `tend`, as soon as it is cut off, since that needs no read and no place among the checks. Marks are still taken back by checks, at 320 a second.
- **Cost.** Even a short outage now marks every partition, so the pool is called safe later. With 2,048 mostly empty partitions for each thread, that took 7.6 s after a pause of 1.5 s, against 1.8 s at `b754243`,
  and about 8 s after a restart, against 3 s. That is one run of each build, in which no request failed or waited over 0.4 s.
- **Not built.** For the second cause, another owner's firm suspension could count as proof of a long absence. That changes when a paused node loses its vote, which is the trade in B70, and there was no time to test it.
- **Tests.** The drill `missed-by-one` requires the mark with no check, and failed 6 seeds of 6 without the fix. `slow_suspension --silent` shows what is left.
