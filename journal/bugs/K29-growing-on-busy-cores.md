# K29: a fleet that grew on busy cores kept clients waiting over 5 s

- **Found by** an outside generator, as 24 nodes became 96 on 16 cores.
- **Showed as** waits of 4 to 10 s, and sometimes failed requests, in this:

  ```sh
  tenure bench steady --rate 200k --keys 2M --pool-ratio 2 --server-cores 16 \
      --compute 24 --duration 24s --events "2s join 24; 9s join 48; 18s kill 4"
  ```

- **Traced** with a build that timed every stage. The longest waits were spent in clients' queues, behind appends of 0.5 to 1.7 s that took up to five tries.
  Reads of the pool took 20 ms, the disk was quick, and no worker's timer was 150 ms late. It was the memory nodes that lacked CPU, with a third of a core each.
- **Cause.** A memory node was found to lag if one sync took 60 ms and four times as long as one sync of its partner. A busy node's syncs vary more than that.
  So workers left healthy nodes about 2,000 times a run, and began 5,000 new runs. Each takes several syncs in a row, and puts more on the other nodes, which lagged next.
- **Fix.** A node is held to its partner's slowest sync of the last 3 s, counting at most 250 ms (`pool/src/slowest.rs`).
- **Cost.** A memory node that hangs just after its partner was slow is left after up to 1 s, instead of 60 ms.
- **Test.** `no_node_lags_while_all_are_uneven_and_one_that_hangs_still_does` in `tenure-pool`.

| Build | Longest wait of each run, s | Verdicts of lag |
|---|---|---|
| Before, traced | 7.8, 8.0, 8.2, 9.2 | 1,700 to 2,200 |
| The same, with no verdict under 3 s | 2.0 | 0 |
| The same as before, with `--memory-cores 4` | 0.6 | 0 |
| Fixed, traced | 1.5, 1.6 | 70 to 90 |
| Fixed | 1.5, 2.0, 2.0, 3.0, 4.1 | 80 to 180 |

No request failed in these. Doing without verdicts is no fix: [a shrink](B123-shrinking-waits-longer.md) then waited 9 s.

## Earlier tries

- A worker reread a partition's seats in a loop while it took or gave it ([B53](B53-storm-of-seat-reads.md)). And a receiver withdrew its offer just as a late giver accepted it.
  Both were mended, with no gain measured.
- Wrong guess: that the verdicts came from the compute nodes' own want of CPU.

## A count that was changed

With the new timing, seed 10 of the simulator's `a_slow_disk_deposes_nobody` counted a takeover from a healthy owner. The disks had long recovered, and every compute node had been killed.
Two heirs both lost their race, and the one that the seats named tried again. Such a takeover, of a worker from itself, is no longer counted within 3 s of one from a failed owner.
Of 800 seeds, one had that race before the fix, and one after.
