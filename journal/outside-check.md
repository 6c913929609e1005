# Checking the promises from outside

The simulator and the benchmark check answers too, but their authors knew the implementation, and could share its blind
spots. `crates/audit` was written from the documentation alone. It has its own RESP client, model and search.
[docs/promises.md](../docs/promises.md) says which test covers what.

## Choices

**A hash tag is the unit, not a key.** Five keys of one tag are checked as one object, so half an `MSET` or `MULTI` is just
another history with no explanation. Refused requests are left out of the history, so one that was applied shows as a
value from nowhere.

**Its own search, not a library's.** The order within a pipeline, and expiry under an uncertain clock, are constraints
that a plain call-and-return history does not express. The search agrees with brute force on 5,000 random histories.

**Orders that need the fewest unknown writes come first.** The first version was plain depth-first. On a tag with many
unknown writes it gave up after 20 million positions, and that test took 140 s. The same record of 180,000 requests now
takes 0.6 s. Giving up counts as a failure.

**Some clients stay loyal to one node.** Clients that follow the slot map abandon a frozen owner, so they never ask it the
question that it could answer wrongly.

## Results

One 32-core virtual machine, of which the audit had 24 cores, shared with other work: the load average was 40 to 170.

| Run | Commit | Result |
|---|---|---|
| `scripts/audit.sh`: the scenarios | b196ff6 | 5.9 million answers and 8,551 unknown writes, all explained. Longest wait 3.1 s. |
| `scripts/audit.sh`: 18 one-way cuts of 7 s | b196ff6 | 2.8 million answers, all explained. Longest wait 4.2 s. |
| A real full disk (tmpfs), by hand | e7b1e72 | A first start is refused, with the bytes needed and free. Filling the disk later had no effect on 260,000 requests. |
| 1,000 kills, with 36.6 GB written to a half-full 3 GB pool | 3a57f54 | 266,000 answers, all explained. Longest wait 1.8 s. **3.6% of the pool was stranded, against a target of 1%.** |
| The same with 42 GB written, the disks in RAM, and segments of 64 KiB, not 128 | b196ff6 | 300,000 answers, all explained. 0.55% was stranded. Syncs cost nothing there, so this does not show that a real disk meets the target. |
| `cargo test`, on two shared cores | 3b68deb | All 19 scenarios pass, in 155 s. |
| The same, with 43.6 GB written, after the default segment was halved | aa49bb8 | 295,000 answers, all explained. Longest wait 1.35 s. 0.54% stranded. The expected share is the rate of frees times the time of a commit, so it depends on the load. |
| `scripts/audit.sh`, while 1,000 other processes starved the machine | aa49bb8 | **2 of 19 failed, and neither was traced.** In the full-pool test a `SET` that was not answered `OK` was then read back; the test resends after a 2 s time-out, so an earlier copy may have been applied, but it keeps no record of that. In the other, no handover began within the test's patience. |

The waits nearest the limit, 3 to 4.2 s, come when a compute node loses its link to just one memory node.

The audit found one fault in an answer. A compute node that was waiting for its pool said `LOADING`, which is not among
the documented retry hints. It now says `CLUSTERDOWN`.

## False alarms

Each was traced in its record or logs before the check was changed.

| Alarm | Cause |
|---|---|
| `GET` after `SET … PXAT` in one transaction gave null. | The deadline had already passed. The model let keys expire only between requests. |
| `ERR memory node 0 … is refused` was an unexplained error. | It is documented, and was missing from the audit's list. |
| A client waited 7.5 s. | It drew the frozen node five times running when it fetched the map. It now asks nodes in turn, as applications should. |
| A healthy owner refused a key, or closed a connection, in 3 of about 20 runs. | In the two that had debug logs, the balancer was giving that owner's keys to the victim as it failed. The test now takes the victim's keys from the log of takeovers. |

That last change was reviewed by someone who did not write it. It also excuses requests that share a pipeline with a write of
unknown outcome, which S3 requires; the promises page now says so.

## What it has not seen

- **Separate machines.** None could be had. Network namespaces on one kernel stand in for them.
- **Real power loss.** A kill leaves the disk's own cache alone. Only the simulator and the memory node's storage tests lose
  and tear unsynced writes.
- **Clocks that run at different rates.** The audit only offsets wall clocks, by ten minutes each way.
- **The latency of unaffected keys.** The tests allow them no error, but assert nothing about speed. `tenure bench` measures it.
- **A lasting cut from a memory node that holds a partition's data but is not its home.** Only the simulator does that.
- **TLS.**
