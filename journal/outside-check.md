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

**Some clients keep to one partition.** The others all come to wait for the first partition that is stuck, and their busy keys miss
about a fifth of 64 partitions at any moment. A sentry only increments a counter in its own run of slots.

**Power loss is a file system on a file system.** A memory node writes with `O_DIRECT`, so dropping one page cache loses
nothing, even if it never syncs. So its disk is a file whose own page cache plays a drive's volatile cache, and that is dropped.

## Results

One 32-core virtual machine, of which the audit had 16 to 24 cores, shared with other work: the load average was 40 to 170.

| Run | Commit | Result |
|---|---|---|
| `scripts/audit.sh`: the scenarios | b196ff6 | 5.9 million answers and 8,551 unknown writes, all explained. Longest wait 3.1 s. |
| `scripts/audit.sh`: 18 one-way cuts of 7 s | b196ff6 | 2.8 million answers, all explained. Longest wait 4.2 s. |
| A real full disk (tmpfs), by hand | e7b1e72 | A first start is refused, with the bytes needed and free. Filling the disk later had no effect on 260,000 requests. |
| 1,000 kills, with 36.6 GB written to a half-full 3 GB pool | 3a57f54 | 266,000 answers, all explained. Longest wait 1.8 s. **3.6% of the pool was stranded, against a target of 1%.** |
| The same with 42 GB written, the disks in RAM, and segments of 64 KiB, not 128 | b196ff6 | 300,000 answers, all explained. 0.55% was stranded. Syncs cost nothing there, so this does not show that a real disk meets the target. |
| `cargo test`, on two shared cores | 3b68deb | All 19 scenarios pass, in 155 s. |
| The same, with 43.6 GB written, after the default segment was halved | aa49bb8 | 295,000 answers, all explained. Longest wait 1.35 s. 0.54% stranded. The expected share is the rate of frees times the time of a commit, so it depends on the load. |
| `scripts/audit.sh`, while 1,000 other processes starved the machine | aa49bb8 | **2 of 19 failed.** [Both tests were wrong.](#two-tests-that-were-wrong) |
| The scenarios, now 24 and with wider traffic, on 16 cores | 6ef2447 | 6.3 million answers and 8,082 unknown writes, all explained. Longest wait 3.2 s. **Overload caused a takeover.** |
| 33 cuts of 7 s: one-way, two-way and flapping | 6ef2447 | 3.2 million answers, all explained. Longest wait 4.2 s. |
| 40 power cuts, and 8 disk stalls of 2 s | 6ef2447 | 3.1 million answers, all explained. Longest wait 2.1 s, outages aside. |
| Three power cuts, on disks that ignore syncs | 43b4c19 | Fails, as it must: the disks came back empty, and were refused. |
| 44 more cuts, 26 of them flapping | 2ba9eb4 | 4.4 million answers, all explained. Longest wait 4.3 s. |
| The scenarios, once each | 3db1b48 | All 24 pass. 2.5 million answers. Longest wait 3.05 s, in the full pool. |

The waits nearest the limit, 3 to 4.3 s, come when a compute node loses its link to just one memory node, or its links flap.
A later run [broke the limit](#two-waits-of-over-5-s).

### On separate virtual machines

Commit 2ba9eb4, on three memory nodes, four compute nodes of one core, and a machine for the clients, about 2 ms apart. Each
row is one run of about two minutes, beside 10,000 requests a second from `tenure bench`, which saw no wrong answer either.
`tenure check` found the pool sound after each.

| Faults | Answers, all explained | Unknown writes | Longest wait, outages aside |
|---|---|---|---|
| Power loss of one memory node, all of them, one compute node, all of them, and everything; a pause | 681,000 | 578 | 2.1 s |
| Partitions, one-way and two-way; up to 5% loss, with delay and reordering | 758,000 | 695 | 2.7 s |
| A disk held to 100 operations a second; a full disk; wall clocks 8 s fast and slow | 861,000 | 102 | 1.1 s |

**During the partitions the benchmark's longest wait was 6.5 s, and its cause is not proved.** It fell in a one-way cut between
one compute node and one memory node. The logs show five partitions taken over after about 2 s, and the audit's clients were
served within 2.7 s. The benchmark's client leaves a silent node only when the slot map drops that node, and this one kept its
other partitions. So that client lacks the reply time-out that the 5 s assume. It also gave up on 2,063 requests in the
first run, where everything was down for 9.4 s.

The skew took effect: judged as if the clocks agreed, the third record has 624 violations. Power loss on these machines
keeps `O_DIRECT` writes, so it tests less of a memory node than `scripts/audit-power.sh` does.

### The check of 3b95897

Another model, which wrote none of the tests and did not read the implementation, repeated the check on commit 3b95897. Each
part ran once, with fresh seeds, and passed. It explained 24 million answers and 17,000 unknown writes, and the longest wait was 4.3 s. The one
machine's load average was 25 to 42. The separate virtual machines had the same roles and faults as before, with one core for
each memory node, and one or two for each compute node. `tenure check` found the pool sound after each run on them.

The audit's busy keys miss about a fifth of 64 partitions at any moment, so a stuck one might have explained the benchmark's
6.5 s. This time each partition also had a client of its own, with a 1 s time-out, which incremented a counter five times a second.

- The long wait did not recur. In the same cut those clients waited 3.2 s at most, and so did the benchmark.
- While one memory node of three was down, only 21 or 22 partitions waited over 1 s, as many as had their home there.
- The benchmark saw no wrong answer among 3.9 million. It gave up on 7,446 requests in the first run, where everything was down
  for 10 s.

It also reviewed every change to a fault test since 405c0c5. No limit, time-out or lease was eased, and the two replaced tests
below are as strict as the old ones. The changes to the simulator's search can hide an order, but cannot invent one. Three
changes do excuse more:

| Change | What it excuses | Judgement |
|---|---|---|
| After `accept-loss`, the simulator carries over the unanswered writes of the last 8 s. | Any of them may apply in the new history, even one that had applied in the old. | Kept. A write of unknown outcome may apply late, and only the few requests after `accept-loss` are affected. |
| `tenure-audit --memory` counts a connection that takes 0.5 s as an outage. | A lost packet excuses 0.6 s, eight times in each run with partitions. | No wait of over 2 s overlapped one, so the figures stand. |
| Under sabotage the search is short, and its control run's is long. | A search that gives up would count as a caught break. | The run at 516baea had no such catch. |

### The check of 0.2.0

A model that had not read the implementation checked a719ad2, and then 705425c. On the second, the scenarios, cuts, power
cuts and upgrades gave 27 million answers, with a longest wait of 3.7 s. Nine separate machines gave 8.7 million, and
2.2 s. Neither had a wrong answer or a lost write. The one machine's
load average was 30 to 140, and over 500 as the second check began.

It added scenarios for what had changed: long values overwritten under slow readers, uncached keys under many writers, owners
that fail in a flood of reads, `accept-loss` beside crashes, 80 workers on seven memory nodes, and the upgrade script.
These variations also ran on 705425c, and are not in the repository:

| Variation | Result |
|---|---|
| `scripts/audit-power.sh` beside a saturating benchmark: 30% writes with live data at 57% of the pool; values of 70 KB; 97% reads, nearly all uncached | 1.8 million audited answers and 24 million of the benchmark's, none wrong. Longest audited wait 2.1 s. |
| The upgrade, with 80 workers on six memory nodes | 5.1 million answers. Longest wait 1.6 s. |
| 20 clients on 8 hash tags, mostly `MGET` and `MSET`, with caches of 64 KiB and no faults | 1.8 million answers. |
| On four memory machines, four compute machines and one for clients, a counter in each of 64 partitions | No count was wrong. While one memory node was down, only its own 16 partitions waited over 1 s. |

Three results fell short:

- **Stranded space misses its target.** 1,000 kills stranded 1.18% at ac2081e, on 8 cores, and 1.45% at 705425c, on 16. Straight
  after the second run, 0.1.0 stranded 2.27%. So this release did not cause it, and the earlier 0.54% does not hold on every
  machine. The share should follow the time that a commit takes, which was not measured.
- **A split that divides the keepers leaves two planners.** With two memory nodes and two compute nodes on each side for 8 s,
  each side took over the partitions that it could reach. The audit's clients, which ask nodes for the map in turn, waited up to
  3.1 s, and the counters 3.2 s. The benchmark's client waited until after the split had healed, 9.8 and 10.6 s in the two checks.
  It probably kept one side's map. In a larger fleet, asking in turn could take longer too.
- **80 workers on two cores broke the 5 s.** In the test profile at e8de943, beside another scenario and at a load average of
  140, takeovers took up to 3.7 s and a client waited 5.7 s. Starvation is likely, but not proved. The scenario is unchanged and was not
  tried there again: `cargo test` skips it, and `scripts/audit.sh` runs it. On 8 and 16 cores its three runs waited 1.4 s at most.

It reviewed the changes to the simulator's scenarios and the end-to-end tests since 868682a. No deadline was eased.

| Change | Judgement |
|---|---|
| The simulator's checker decides expiry for each key of an unanswered transaction. | Needed, and slightly wider than needed: it also lets the key with the later deadline expire alone. Reads already had that freedom, and no key may expire early. |
| The simulated operator may be interrupted or slowed, may lose two disks, and also mends flipped bits. | Stricter. With two losses, the first `accept-loss` may fail, but only by advising the second, and it is then run again. |
| The drills' witnesses are cut off for longer, and in more ways. | Stricter. The old cases are still drawn. |
| The lost-disk test asks every compute node for the error. | As strict. One node's error is enough, as before, and more answers are checked. |
| The comparison with Valkey uses one partition. | Every reply must still match. It no longer covers keys that the any-key port's own node holds. It now asserts that it forwards. |
| The benchmark's threshold for a stall goes by the quietest of three seconds. | Stricter. For a fault of unknown time it reports only the longest run of stalls, where it reported only the first. |

Following the README and the operations guide from a fresh clone tripped four times. A `restore` command lacked `--cluster`.
`add-memory` and `move-memory` did not wait for a starting node. The build called itself 0.1.0, which refuses its pools. All three
are fixed. The fourth was fixed in 0.2.1: while `accept-loss` formatted an empty disk, running nodes logged one more refusal of it, as "a different disk".

### The check of bb2e2e1

One fix followed 705425c: a nearly full pool no longer loses its reserve and refuses deletes. Another model that had not read the
implementation repeated the three scripts on bb2e2e1, once each, with fresh seeds. The load average was 40 to 190. The runs on
separate machines, the 1,000 kills and the variations were not repeated.

All 22 million answers and 21,000 unknown writes were explained. The full
pool's scenario passed, with 14,200 `OOM` refusals and a longest wait of 1.5 s. It also passed before the fix, so it does not show
that the fix works.

#### Two waits of over 5 s

**`scripts/audit-links.sh` failed, and was not run again.** Its audit's seed was 10224791552981400235, which does not fix the cuts.
Both waits came in flapping cuts, where a link is down for up to 0.5 s and then up for up to 0.5 s, for 7 s. The load average was 57
a minute before the first, and 42 just after the second.

| Wait | Flapping links | What the record and the logs show |
|---|---|---|
| 5.08 s | One compute node to every memory node | One of the node's two workers was convicted within a second. The client's partition was taken over only 3.8 s into the wait, because its owner could not reach a memory node. The client asked the old owner once more, and reached the heir 1.3 s after the takeover. Five other waits were 4.4 to 4.9 s. |
| 5.23 s | One compute node to one memory node | The owner answered three of the client's reads, while three writes in turn timed out. A handover timed out 2.7 s into the wait, and the partition never moved. The owner logged the memory node as unreachable after 4.2 s. A write was answered only after the flapping had ended. |

The cause is not proved. Probably a link that returns for a moment keeps its owner from being judged cut off, while too little
gets through to commit. If so, longer flapping could give longer waits, and that was not tried. Nothing here points to the fix: flapping
or partial cuts gave the longest waits before it too, up to 4.3 s. But the same script's longest wait on 705425c was 3.0 s, and one run of each cannot
rule it out. The script skips `tenure check` after a failed audit, so that pool was not checked.

[flapping-links.md](flapping-links.md) has the causes, which were found later, and the fix.

### The check of 0.2.1

A model that had not read the implementation pressed on each fix as it landed, and then repeated the whole check on 5973526.
That gave 37 million answers and the two failures below. The simulator then found a way to be left with no planner, so the check was repeated on
its fix, c184ba2; that gave 38 million answers and a longest wait of 4.0 s, but for 14.4 s on a side with no keeper. No answer was wrong in any. The one machine's load average was 30 to 160.
The separate machines were four memory nodes of one core, four compute nodes of two, and one for the clients. Beside the audit they
served `tenure bench` at 3,000 requests a second, half of them writes, of 3 KB values. `tenure check` found the pool sound after each run.

| Longest wait | 0.2.0 | 5973526 |
|---|---|---|
| Links flap for 21 s | 6.1 s | 2.1 s |
| 25% of one node's packets are lost (0.2.0's compute nodes had one core) | 9.5 s | 2.1 s |
| A split divides the keepers, for the audit's clients | 4.3 s | 2.2 s |
| The same, for the benchmark's client | 10.6 s, at 705425c | At most 2.9 s |

These variations also ran on 5973526, and are not in the repository:

| Variation | Result |
|---|---|
| 11 scenarios, with the release of each starting node drawn from 0.2.0 and 0.2.1 | 2.3 million answers. Longest wait 2.6 s. |
| 58 kills and freezes in 68 s, beside saturating writes to a pool of 128 MiB | 100,000 audited answers and 750,000 of the benchmark's. Longest wait 1.5 s. Up to 1.3% of a memory node was stranded. |
| Four of eight nodes killed, while a benchmark offers twice what the fleet then answers | The audit's 128 sentries waited 1.0 s at most. The benchmark gave up on 11 million requests. |

It found one claim too strong. The changelog had stranded space stopping under 1% of any memory node, but `frees` left 2.5% of one of 32 MiB.

No existing fault test was eased since ba80f98. The simulator's drills were moved, not changed, and the model check gained an action.
But the new `shared-home` recipe lost its outposts after it had failed with them. That is a narrower test, not one as strict, so the case is a known limit.
A fresh clone, the README and the operations guide tripped only on the false refusal above.

#### Eighty starved workers

**`scripts/audit.sh` failed in this scenario, with one wait of 6.1 s** (seed 5876337004896407517). Its link cuts were then run separately. The
scenario asks for eight cores, and shared them with other scenarios and with a bulk load that the checker had started. The load average was about 115.

A memory node restarted, and a compute node was killed. Other workers took 1 to 2 s to reconnect, so 17 partitions were taken from live
owners, nearly all by one node, and many of those takeovers took about 2 s. The client's partition was lost at once, and taken again 1.7 s later.

To compare the releases, the scenario then ran alone on idle machines, alternately. This was no second try: the failure stands.

| Cores | Longest waits of 0.2.0, s | Of 0.2.1, s |
|---|---|---|
| 4 | 0.9, 0.9, 1.0 | 0.9, 1.1, 1.3 |
| 2, on four machines | 1.7, 2.1, 2.1, 2.3, 2.3, 3.3, 3.4, 4.9, **5.8** | 1.1, 1.8, 2.2, 2.7, 3.0, 4.1, **6.4, 7.2, 7.3, 7.5** |

A time limit cut three more runs of the comparison short. The runs are too few to show that 0.2.1 is worse, but they point that way.

On c184ba2, beside only the other scenarios, its longest wait was 1.5 s. That fix is unrelated, so this clears nothing.

#### A split that asked too much

The new test of a split assumed that full founders spill only to the member that was added, which both sides reach. In one cut of eight on
5973526, three clients waited 11 to 14.9 s (seed 1107808807411332864). All wanted one hash tag, which had been written just after the load. Its
owner served the rest of that partition throughout, and answered for the tag as the split healed.

A search of the disks after four more loads found other homes' keys on a founder in three. So the test could demand a value that no node can
reach together with its root. That it did so here is not proved, because those disks were not kept. The read's error named no memory node.

The timed split now has founders with room, and a second run checks only the answers of a spilled pool. A second model agreed that the old
test was wrong, and noted what is lost: a takeover across a split, of a log that ends away from home, is no longer timed. The old test
also ran three more times, among the 45 cuts, and passed.

### The check of 0.2.2

A model that had not read the implementation first made three known waits into timed cuts of `scripts/audit-links.sh`, and saw 0.2.1 fail each.
It pressed on each fix as it landed, and ran the whole check on 912f99c, which passed with a longest wait of 4.3 s. The simulator then found
late elections, so the check was repeated on their fix, 7f8695e, which also waited 4.3 s at most. No answer was wrong in any.
The one machine's load average was 15 to 500, and about 30 in the last check. The separate machines and their benchmark were as for 0.2.1.

| Longest wait | 0.2.1 | First fix | 7f8695e |
|---|---|---|---|
| A side with no keeper (kind 16) | **22.4 s** | **13.4 s**, at 7d6dd13 | 2.2 s |
| Both sides reach an outpost (kind 17) | **6.7 s**, at a load average of up to 330 | 2.2 s, at 7d6dd13 | 2.2 s |
| 15% loss at three nodes of four (kind 19) | **12.0 s** | 4.7 s, at 8c0eb36 | Under 2 s |

**The first fix for a side with no keeper failed all four cuts**, though the simulator passed it. The lone node took a partition only when a request
for it came, and until then every slot map named the old owner. The simulator's clients followed `MOVED`; the audit's only fetch the map again, which is all
that the promise asks. Since 109ebe4 the node takes them unasked. The test was not changed.

These variations are not in the repository:

| Variation | Commit | Result |
|---|---|---|
| Nine other splits: four-way, one-way, flapping, moving, and of the pool's links only | 109ebe4 | Longest wait 3.1 s. On 0.2.1 eight of them waited 13 to 22 s, and at 7d6dd13 the four-way one **16.5 s**. |
| Six of them, with half the nodes on 0.2.1 | 7d6dd13 | Right answers, and waits of up to **15.2 s**. |
| All keepers cut off, three times for 21 s | 109ebe4 | The fourth home's keys got no error, and waited 0.26 s at most. |
| Loss of 5 to 30% or flapping at two or three nodes; 5% at all four | 8c0eb36 | Longest wait 2.8 s. |
| 15% loss at all four nodes | 8c0eb36 | **6.5 s**; 8.5 s on 0.2.1. |
| TLS, with the secret and the certificate rotating and 12 backups, through 33 faults | 0.2.1 | 1.5 million answers. Longest wait 1.6 s. |
| A request pipelined behind a failed owner's key | 0.2.1 | At most 14 ms, but 0.48 s on the any-key port if the owner is frozen. If the first is a write, the connection then closes. |

**Eighty workers on two cores still fail.** Each row is five otherwise idle machines, which ran both builds; their speeds differ.
"Unserved" is 120 s in which some client did not get its next 60 answers, and "cut" is a run that was stopped at 200 s.

| Build | Longest waits, s | Of 0.2.1, s |
|---|---|---|
| 8c0eb36 | 1.9, 3.2, 4.4, 4.97, **5.7, 11.5** | 1.6, 3.2, 4.0, 4.6, **5.5**, cut |
| d924150 | **Three unserved**, two cut | **9.4, two unserved**, two cut |
| 912f99c | 2.3, 2.3, **8.5, unserved**, cut | 2.0, 2.0, 4.5, **unserved**, cut |

That shows no gain, and is too few runs to show a loss. It was not repeated on 7f8695e. On eight idle cores, four runs of 912f99c waited 1.8 s at most.
[starved-workers.md](starved-workers.md) has the causes.

A fresh clone, the README and the operations guide did not trip, on 0.2.1, 912f99c or 7f8695e. On 0.2.1, secret, password and PEM files
were read rightly in each way of saving them that was tried, and empty ones were refused.

Two tests inside the product's crates changed. The checker judged their descriptions, and did not read them:

| Change | Judgement |
|---|---|
| After it had failed, the simulator's new check of the any-key port in a split let a node with no home turn clients away, instead of naming the memory node. | That is the [documented answer](../docs/clients.md#when-a-node-leaves) of a node that is cut off, so the first form asked too much. The second is weaker for such nodes. |
| The test that a memory node's own fault is held against nobody has four nodes of four stall, not three. | It follows from the new rule, under which three of four are held. It no longer shows that a memory node's pause blames nobody if one node misses it. The audit's `links` scenario of a pausing memory node is unchanged, and passes. |

#### A connection that was already dead

**The new `bystanders` example failed on 7f8695e** (seed 11328086940573827058), after passing on 0.2.1 and 912f99c. One read of another owner's key met
the end of its connection. The balancer had just moved that partition to a node which an earlier round had killed and restarted, and the client still held
its connection to the old process, last used 47 s before. A new connection was answered 21 ms later.

So the test was wrong. It now excuses a broken connection only at its first use since its own node was crashed. A second model accepted the change.

### The check of 98f96ce

A model that had not read the implementation repeated the whole check, which passed with 72 million answers and a longest wait of 3.8 s.
A fresh clone, the README and the operations guide did not trip. The run with wrong clocks first showed 275 violations, because the checker
had not passed `--clock-error`. The same record, judged with the true 8.1 s, has none.

Its variations of `scripts/audit-links.sh` gave 79 million more answers, none wrong, and **several broke the 5 s**. They are not in the repository.
Each fault lasted 21 s, on idle machines of 4 cores, or 8 for 82 workers. Loss is at three nodes of four, the planner among them, unless a row says otherwise.
Faults that failed were repeated to compare builds, and every run is counted.

| Variation | Over 5 s | Longest wait | On 7f8695e |
|---|---|---|---|
| 15 or 25% loss to several memory nodes | 0 of 22 | 4.5 s | 0 of 8, 3.9 s |
| 25% loss to one of them | 0 of 12 | 4.6 s | 0 of 8, 4.5 s |
| 15% loss to one of them | **3 of 40** | **9.3 s** | **1 of 36, 5.2 s** |
| 15% loss, in a pool of one | **1 of 12** | **5.5 s** | 0 of 10, 4.4 s |
| Flapping at the planner or at three nodes; 25% loss at the planner alone, or in a pool of one | 0 of 14 | 3.6 s | |
| 15 or 25% loss, with half the nodes on 0.2.1 | **8 of 20** | **21.4 s** | **5 of 10, 20.6 s** |
| Flapping, or loss at the planner alone, in that fleet | 0 of 8 | 3.3 s | |
| 82 workers: a node is killed or frozen during a split | 0 of 8 | 4.7 s | |
| 82 workers: four-way, one-way, moving and other splits; loss, flapping and pauses | 0 of 14 | 4.1 s | |
| 82 workers: three nodes on a side with no keeper | **1 of 7** | **5.3 s** | 0 of 6, 2.2 s |
| 82 workers: splits, with half the nodes on 0.2.1 | **2 of 4** | **7.2 s** | |
| 82 workers: a side with no keeper is parted for up to 3.9 s, and joined for up to 1.9 s, in turn | **12 of 20** | **10.5 s** | **9 of 19, 6.4 s** |
| The same with 6 workers | **3 of 10** | **6.3 s** | **5.3 s**, in 10 |

- **A sound node does take the planner's post**, mostly 2 to 5 s into the loss. In the wait of 9.3 s it did so after 8.3 s, and no node logged anything
  before that (seed 11471351348768865570). These runs show no gain over 7f8695e, and are too few to show a loss.
- **In the mixed fleet**, each long wait followed the election of a node of 0.2.1. A fleet of 0.2.1 alone waited over 5 s in 8 cuts of 10.
- **On the side with no keeper**, two nodes raced for a partition. Clients timed out at the loser for the rest of the split (seed 5406928397140023302).
- **The post does not change hands without cause.** Three spells of overload and three of busy loops caused no election. A memory node that kept pausing
  caused up to four in a spell, and waits of under 1 s.
- **In some splits it changes hands every 2 s until they heal**, because two nodes of one side resign in turn. 7f8695e and 0.2.1 do so too. No wait passed 3.7 s.
- **Nodes that start at the same instant can share a port**, and both join: 3 times in 40 with two processes, and 2 in 40 on 0.2.1. A port that already had
  a listener was refused 400 times of 400.

The audit prints five violations, and a failed read-back last. So for five failed runs of this commit, whose records were not kept, the read-back is not known.

**Eighty workers on two cores do worse than on 0.2.1.** Fourteen otherwise idle machines each ran both builds in turn. Cut runs and unserved ones have no checked record.

| Build | Runs | Passed | Waited over 5 s | Unserved | Cut at 200 s |
|---|---|---|---|---|---|
| 98f96ce | 67 | 11 | 10, up to 24.0 s | 18 | 28 |
| 0.2.1 | 65 | 21 | 19, up to 13.2 s | 5 | 20 |

### The check of de6b2a3

Another model that had not read the implementation repeated the whole check: 81 million answers, none wrong. The one machine's load average was about 30.
A fresh clone, the README and the operations guide did not trip, with the nodes started without systemd.

**The power run on separate machines failed, with one wait of 5.4 s** (seed 12003104734669863808), and was not run again. Three nodes of four were frozen,
and the survivor had taken every partition after 1.3 s. The client timed out twice at the frozen owner, and sent nothing for 1.7 s, probably while it asked frozen nodes for the map.
Its connection to the survivor dated from before that node's power cut, so it was reset, and another 1.7 s passed. The next longest wait was 4.4 s.

The variations gave 99 million more answers, none wrong. They ran as for 98f96ce, and every run is counted.

| Variation | Over 5 s | Longest wait | On 98f96ce |
|---|---|---|---|
| 15% loss to one memory node | 0 of 44 | 3.9 s | **3 of 40, 9.3 s** |
| 15% loss, in a pool of one | 0 of 14 | 2.1 s | **1 of 12, 5.5 s** |
| Other loss of 15 or 25%, and flapping, with 6 or 82 workers | 0 of 36 | 2.1 s | |
| 82 workers: three nodes on a side with no keeper | 0 of 9 | 2.1 s | **1 of 7, 5.3 s** |
| Four-way, one-way, moving and other splits, with 6 or 82 workers | 0 of 15 | 4.1 s | |
| 82 workers: a side with no keeper is parted and joined in turn | **3 of 9** | **5.8 s** (seed 15944166474689381093) | **12 of 20, 10.5 s** |
| The same with 6 workers | 0 of 10 | 4.6 s | **3 of 10, 6.3 s** |
| Cuts, flaps, loss and pauses of 7 or 21 s, with TLS; the audit's clients went through a proxy | 0 of 14 | 2.1 s | |

- **Nodes that start at the same instant no longer share a port**: 0 times in 120. On 0.2.1 they did once in 40.
- **Overload and busy loops caused no election and no takeover**, in three spells of each. The benchmark that caused the overload gave up on 13 million requests.
- **A disk held to 100 operations a second for 30 s caused no election.** One handover timed out, and its partition was then taken over.
- **Eighty workers on two cores still fail.** Six machines ran both builds in turn. Of 13 runs, 1 passed, 3 waited up to 9.5 s, 4 left clients unserved and 5 were cut at 200 s.
  Of 14 on 0.2.1, 4 passed, 4 waited up to 10.3 s and 6 were cut.
- Faults in a mixed fleet beyond the upgrade script's, and deaths during a split, were not repeated.

#### A pausing memory node is held against compute nodes

In one variation a memory node pauses and runs in turn, for 0.1 to 0.9 s each, through 21 s. The planner logged that sound nodes' links `keep stalling`, at times of
three nodes at once, and their partitions were taken. It held up to six elections in a spell, and none after it. No client waited over 1.3 s.

The repository's own scenario, `links::a_memory_node_that_keeps_freezing_is_held_against_no_owner`, had passed in `scripts/audit.sh`, beside the other scenarios.
It was then run without them, unchanged, four copies at a time or one.

| Build | The variation | The scenario, with `AUDIT_ROUNDS=3` |
|---|---|---|
| 0.2.1 | No verdict in 6 spells | Not run |
| 7f8695e | No verdict in 12 spells | Passed 8 of 8 |
| 98f96ce | **5 verdicts and 5 takeovers** in 6 spells, half of them with shorter pauses | Passed 4 of 4 |
| de6b2a3 | **30 verdicts and 48 takeovers** in 15 spells | **Failed 10 of 10**, with waits of up to 1.7 s |

With the one round that `cargo test` runs, de6b2a3 passed 3 of 3.

### The check of 5a85b60

Another model that had not read the implementation repeated the check, with its parts side by side on separate virtual machines: 70 million answers,
and 33 million more in variations. None was wrong. The faults on nine machines were of the same kinds as before, on a new schedule.

- **A pausing memory node no longer costs an owner its partitions.** With `AUDIT_ROUNDS=3` the scenario passed 18 of 18, where de6b2a3 failed 4 of 4 on the same machine.
  The variation had no verdict and no takeover in 24 spells, 3 of them with shorter pauses. The planner still changes: 32 elections in the 18 spells counted.
- **Loss is still worked round.** No wait passed 2.2 s in 18 spells, nor 2.5 s in 8 spells of loss or flapping in a pool of one.
- **Parting and joining a side with no keeper still fails with 82 workers.** Clients waited over 5 s in 4 spells of 8, and up to 8.2 s (seed 3879355405453782672).
  All 26 violations were waits. On de6b2a3 it was 3 of 9 and 5.8 s, and on 98f96ce 12 of 20 and 10.5 s. So few spells cannot rank the commits.
- **A flood of reads came close to the limit**, with a wait of 4.9 s (seed 13410175470491122956), while the other scenarios shared its 8 cores.
- Wrong wall clocks on separate machines, the 1,000 kills, 80 workers on two cores, TLS and the other variations were not repeated.

### The check of two copies

A model that had written none of the product listed what two copies and the new takeover rule promise, and wrote `outages`, `repairs` and the
counters' and stopped clocks' scenarios from that list. It read the code only afterwards, to trace the first fault below. All builds were optimised debug builds.

An older scenario runs with two copies in a pool that holds as much, and one memory node being down then excuses no wait. Tests assert the 5 s and only
print the waits that should be under 250 ms, because they must pass on a busy machine.

**On ten virtual machines** (AMD EPYC; five memory nodes of 1 GiB and four compute nodes, 2 cores each; 2 ms apart at best), with 400,000 keys of 1 KB, 64 sentries, and
`tenure bench` at 5,000 or 10,000 requests a second beside the first two runs. The network's tunnels kept the nodes' cores nearly full. Each fault struck once. The first two runs were on about
`a96d80e`, and the third had compute nodes of `4301814`. All 1.95 million answers were explained, and every key was read back.

| Fault | Longest wait |
|---|---|
| One memory node killed, frozen, cut off, emptied, without power, 300 ms slower, or at 20 IOPS | Under 100 ms, and no error |
| One loses 15% of its packets; one is 40 ms slower | 101 ms; 159 ms. It is then too little slower to be left. |
| A memory machine is destroyed, three times, with a repair between | 122 ms |
| A memory and a compute machine lose power together | 0.48 s |
| Every memory machine loses power | 1.6 s |
| Every compute machine loses power, just after a memory machine was destroyed | 2.4 s |
| A memory node returns with a disk 14 s old | Under 100 ms |
| A compute node is killed; is frozen | Under 100 ms; 1.6 s, with the clients' time-out of 1 s |
| A split; one that comes and goes four times | 1.1 s; 2.2 s |
| Every compute node loses 15% of what it sends, for 21 s | 4.0 s |

Repair gave 503 MiB its second copy in 17 s, and the three after a destroyed machine took 14 to 23 s. During the first, the median second's p99 for reads was 11 ms
against 9 ms otherwise. One second's was 83 ms, so the target of 1.5 times held for 17 seconds of 18.

**On one busy machine**, the older scenarios passed with one copy and with two, but for the full pool. Four memory nodes were each stopped for a minute in turn, with no error and a longest wait of 0.85 s.
`scripts/audit-power.sh` gave a longest wait of 1.2 s with two copies, and 2.3 s with one. `scripts/audit-links.sh` gave 2.1 s for its first 14 kinds, with one copy and with two. With two, splits and
loss at up to three nodes also passed, and a split of 82 workers that comes and goes gave 3.8 s. The stopped clocks' scenario fails on 0.2.2 with an old value, as it should.
Not run: the links' kind 17, and with one copy its kinds 14 to 19 and 21, and the scenario of 80 workers.

| Fault that it found, as it stood at `1a53444` or earlier | Evidence |
|---|---|
| **`repair` and `status` called a pool whole while one partition lacked its second copy.** Losing the next machine lost 15 acknowledged values. | 2 runs of 13 of `repairs::a_loss_is_reported_…`. Each time, the partition had returned to a worker that lost it a second earlier, while a memory node was frozen. |
| `repair --lost` with an empty disk at the node's address removed the node, and left a pool of two. | Every run of `repairs::every_machine_…` |
| A full pool of two copies answered puts with `TRYAGAIN` for ever, never `OOM`. | `disks::a_full_pool_…`. One node had room, and no partner. |
| With 15% loss both ways at every node, clients waited 21 s with two copies, and 7.3 s with one. | Three spells each of `scripts/audit-links.sh`, kind 20, on `1a53444`. The machine had three to six times as much work as cores. |
| A handover waited 5.4 s for a checkpoint on a node that was cut off. | One run of `outages::any_one_…` |
| One large node added to three small ones gave `OOM` with most of its space free. | The small ones pair with each other first. `scripts/audit-links.sh` gives them more room. |

Three of the new checks were wrong at first. One froze a compute node under clients whose time-out was 5 s. One held a woken node to deadlines, which it may miss by a second.
And one took a single `tenure check` under load for exact: it twice counted a segment as having one copy, and a look at one of those pools afterwards found none.

**Tests that were replaced** were read against those before them.

| Test | Verdict |
|---|---|
| `serving/cut_off.rs`, `serving/protocol.rs` | As strict; the second also refuses a wrong pool or node. |
| `pool/leases.rs` | As strict. A lease's lapse by time is gone, and revocation must now hold with no wait. |
| The memory node's `only_loopback_needs_no_secret` | `cli/safety.rs` covers the refusal, and now another loopback address too. Nothing tries `[::1]`. |
| A slow disk, and a pausing memory node, are held against nobody | Stricter: any takeover fails them, where a log line did. |
| `serving/forwarding.rs`, on an heir that must wait | Weaker: its takeover took milliseconds, and it no longer asserted that other keys were not held up. It does again, through a takeover of 4 s. |

### The check of 0.3.0

A model that had written none of the product, and did not read it, checked release builds from `d3aae66` to `cb88064`. **No answer was wrong and no write was lost.**
Beside the audit ran clients of its own, which are not in the repository: pipelines of 3,000 small keys, values of 4 MiB, deadlines, and transfers by script and by `MULTI`,
on both ports. Most caches were too small for the index. The one machine had about twice as much work as cores.

| Run | Commit | Answers | Longest wait for one fault |
|---|---|---|---|
| 245 rounds of random faults of both kinds of node, with old, empty and drained disks, on one machine | Up to `fcdf79d` | 73 million | 1.7 s, for a frozen compute node; with one copy, 3.2 s beyond a memory node's absence |
| 42 more | `aa9b91d` | 14 million | Under 1 s |
| 12 more, mostly with repairs and drains | `cb88064` | 8 million | At most 1.1 s |
| The audit's 53 scenarios; `scripts/audit-links.sh`, kinds 0 to 13 | `aa9b91d` | 9 million; 7 million | 2.6 s; 2.1 s |
| Ten virtual machines: power losses, pauses, and two of five memory machines destroyed, with a repair after each | `fcdf79d` | 12 million | 1.6 s, for a frozen compute node |
| The same with cuts and a slow disk in place of pauses, and all three keepers destroyed in turn | `aa9b91d` | 12 million | 0.9 s, for a compute node cut off |

On those machines, no memory machine's failure alone cost over 0.3 s. Power loss of all of them cost 1.5 s, and of every compute machine, with a memory machine gone, 2.8 s.

**The image and the journal lay on separate disks**, in the runs with power cuts on one machine. On one disk, as in `scripts/audit-power.sh`, each sync of the journal
flushes the image too, and would hide a missing sync. A random part of each disk's cache survived each cut. Journals went round 22 to 88 times where that was measured, and were up to 94% full.
With syncs ignored on the image's disk, the run failed, as it must. Stalling every node's image at once, for up to 7 s, made clients wait up to 5.7 s.

After a drain, `safe_to_stop_a_memory_node` once in 30 turned false again for a second, with one partition unchecked. It errs on the safe side, but it had failed a test, which now waits.

Not repeated: TLS, RESP3, migration, packet loss, splits, and the whole audit with one copy.

## Faults that it found

Before two copies, none was a wrong value or a lost write.

| Fault | Evidence | Now |
|---|---|---|
| A fix for splits left keys waiting for clients that trust only slot maps. | [Four cuts of four](#the-check-of-022), up to 13.4 s. | A lone node takes its homes' partitions unasked. |
| Flapping links kept clients waiting for over 5 s. | [Two waits](#two-waits-of-over-5-s), of 5.08 and 5.23 s. | The node [loses its partitions](flapping-links.md). |
| A compute node that was waiting for its pool said `LOADING`. | It is not among the documented retry hints. | It says `CLUSTERDOWN`. |
| Clients that never read could get a node taken over. | With 16 of them asking for values of 1 MiB, the thread spent 0.2 to 0.5 s of its own CPU before it answered another connection, in 11 of 12 runs. Half a second convicts. | A turn copies a bounded amount. It spent at most 0.09 s in 12 runs. |
| As a pool filled, writes hung before the first `OOM`. | They waited 3 s for the cleaner, and then again; reads of the same keys waited behind them. Beside 40 busy loops on two cores, one run of four reached 5.2 s. | The wait is now [about 1 s, and 2 s at most](04-space-and-cleaning.md#saying-that-the-pool-is-full). |

## Two tests that were wrong

**The full pool.** A `SET` that got `OOM` was then read back. Beside 40 busy loops on two cores that happened in 3 of 21 runs,
each time after the test had timed out and sent it again. With a number in each copy, the one key found present held the first
copy, whose outcome was unknown, and the fifth had been refused. The other 540 refused keys were absent. The test now sends
each put once, and checks 200 refused keys, before and after a takeover, where it had checked one.

**The killed giver.** No handover began. Busy loops did not reproduce it, but the failed run's logs had been kept. The giver
had just been restarted, and its dead predecessor still owned one partition, so the slot map named its address. The test took
that as proof that it had something to give, and told it to leave. Pausing nodes at random for up to 0.9 s showed a second way, in 3
of 6 runs: a node is judged dead, and its partitions change hands without a handover. The test now asks the giver what it holds,
and stages a round again if a logged conviction spoiled it. Every round still ends with a kill in mid-handover. With the
same pauses it passed 21 runs of 21.

## False alarms

Each was traced in its record or logs before the check was changed.

| Alarm | Cause |
|---|---|
| `GET` after `SET … PXAT` in one transaction gave null. | The deadline had already passed. The model let keys expire only between requests. |
| `ERR memory node 0 … is refused` was an unexplained error. | It is documented, and was missing from the audit's list. |
| A client waited 7.5 s. | It drew the frozen node five times running when it fetched the map. It now asks nodes in turn, as applications should. |
| A healthy owner refused a key, or closed a connection, in 3 of about 20 runs. | In the two that had debug logs, the balancer was giving that owner's keys to the victim as it failed. The test now takes the victim's keys from the log of takeovers. |

A second model, which had not written those changes, reviewed them. The first and the third were as strict as before. The
other two were not, and have been tightened:

- A refused disk, and `OOM` too, passed in every scenario. Now a scenario must name the errors that it causes.
- Any takeover excused its keys, even one from a healthy node, and any of the victim's keys excused its whole pipeline. Now
  only takeovers from the victim count, and only a write of unknown outcome excuses its neighbours, which S3 requires.

It also found that a wait ended at the first answered read, so writes could have failed for ever. A wait now ends at a write.

## What it has not seen

- **A real disk losing power.** `scripts/audit-power.sh` drops a simulated disk cache under ext4, just after killing the node.
  Only the simulator and the memory node's storage tests tear writes.
- **Clocks that run at different rates.** The audit only offsets wall clocks, and stops all of a frozen node's.
- **A bound on the latency of unaffected keys.** The tests allow them no error, and an example measures their waits.
- **RESP3.** TLS and the rotation of credentials were audited only once, on 0.2.1.

## Each promise and its tests, at `ec2260f`

A bare name is a module of `crates/tenure/tests/audit`,
and `cli/`, `data/` and `serving/` are beside that. The simulator checks the same promises under faults that real
processes cannot be made to suffer on cue.

### The four promises

| Promise | Tests |
|---|---|
| **1. An acknowledged write is saved**, through any number of compute crashes, and memory-node restarts and power losses. | Every audit ends by reading all keys back. `restarts`; `scripts/audit-power.sh` |
| **2. Each key is linearizable.** No read returns a value older than one that was acknowledged or observed, even from a machine that was paused with its clocks. | Every audit. `owners`, `handovers`, `relays`, `clocks` |
| **3. No join, leave, restart or failure copies a stored value between memory nodes**, but for two cases. | `placement` reads the counters and searches the disks. |
| **4. Keys whose owner is changing are delayed or refused for at most 5 s. Other keys get no error.** | Every audit times its clients. `owners`, `links`; `scripts/audit-links.sh` cuts, flaps and splits the network, and loses packets. |

### With two copies, the default

| Promise | Tests |
|---|---|
| All four hold while one memory node is dead, frozen, cut off or slow, or has an old or empty disk, and any compute nodes fail with it. Alone, such a fault gives no client an error. | `outages`, which prints each wait. The aim is 250 ms. |
| No write is acknowledged on one copy. | `outages` |
| All memory nodes can be restarted in turn, with no error and no repair. | `outages` |
| After `tenure repair`, another machine can be lost. It can be interrupted, and `--watch` declares nothing lost. | `repairs` |
| `status`, `top`, `check` and the metrics say how much has one copy. A second loss cannot be declared before the first is repaired. | `repairs` |
| A memory node can be added, moved or drained under load. | `members`, `repairs` |

### With one copy

While a memory node is down, its keys wait and the 5 s do not apply. If its disk is lost, so are they: keep backups.

| Promise | Tests |
|---|---|
| Partitions that do not use that node get no error, and the others' errors name it. | `members`, `links` |
| An empty or old disk gives an error that names it, until the right one returns or you run `accept-loss`, which changes no other partition. | `disks`; `cli/operations.rs` |

### Also

| Promise | Tests |
|---|---|
| `MSET`, `MGET`, `RENAME` and `MULTI` are atomic, and `WATCH` misses no change. | Every audit |
| An error such as `MOVED`, `TRYAGAIN`, `CLUSTERDOWN` or `OOM` means that nothing changed. No key is reported absent because something is down. | Every audit |
| One connection's commands on a key take effect in the order sent. | Every audit; `gateways`; `serving/order.rs` |
| The any-key port and nodes of several threads give the same guarantees. | `owners`, `gateways` |
| Keys of up to 4 KiB and values of up to 4 MiB are kept whole, and reach a slow reader whole. A larger one changes nothing. | `sizes`, `readers` |
| Replies and error texts are Valkey's, except where noted. | `data/valkey.rs` |
| A backup or a scan misses no key that exists throughout, or gives an error. `FLUSHALL` is durable. | `gateways`; `serving/scanning.rs` |
| A backup has each slot as it was at one instant. A damaged one restores nothing. | `data/backup.rs` |
| `import --follow` ends with a whole copy of its source, or with an error. | `data/follow.rs` |
| Joins and leaves cause no error. | `serving/forwarding.rs`, `serving/leaving.rs` |
| Every release's backups restore, and its pools open after `tenure migrate`. | `cli/upgrades.rs`, `cli/migrations.rs` |
| Credentials can be replaced under load, and are never logged. | `cli/security.rs` |
| One machine's wrong clock expires no key early. A key that was seen to have expired never returns. | `clocks` |
| A full disk stops its memory node, with no false `OK`. A full pool refuses puts with `OOM`, and recovers as keys are deleted. | `disks` |
| Bad clients cost bounded memory and starve nobody. Neither they nor a memory node's pauses cause a takeover. | `overload`, `links`; `serving/overload.rs` |
| A dead node's late writes harm nothing, and the space that crashes strand stops growing. | `frees`; `crates/audit/examples/stranded.rs` |

### Assumptions

| Assumption | Without it | Tests |
|---|---|---|
| **Among a partition's memory nodes, at most one has an old or lost disk** until that is repaired. | Its keys get an error where the losses are known. Two old disks that nobody witnessed may be served. | The simulator |
| **With one copy, some witness outlives a rollback.** | An old disk is served as if it were the latest. | `disks` shows the loss. |
| **Disks honour syncs.** | Power loss can take acknowledged writes. | `scripts/audit-power.sh` with `nobarrier` |
| **No process is restored from a snapshot of its memory.** | A memory node would pass off old data as its present boot's. | |
| **At most one machine's wall clock is wrong.** Only deadlines depend on it. | Keys expire early or late by the error of the vote. | `clocks` |
| **Clients do not resend a write whose outcome is unknown.** Many libraries do. | It may apply twice. Turn such retries off, or use `SET … IFEQ` or `WATCH`. | The audit never resends. |
| **Clients have a reply time-out, and then fetch the slot map from another node.** Some libraries' defaults do not. | A client may wait on a frozen node for longer than 5 s. | The audit's is 1 s. `tests/clients/run` |

## The check of `aeddc4e` and `befe4a7`

A model that had written none of the product ran release builds on four cores, with fresh seeds. The loads are in `tests/known-bugs/loads`.
**No acknowledged write was lost, and no answer was wrong**, except where a library sent a write again. It found [B173](bugs/B173-moves-on-slow-links-fail-requests.md).
All runs are of `aeddc4e` unless they say otherwise.

| Promise | Run | Checked | Result |
|---|---|---|---|
| Writes survive, keys are linearizable, refusals change nothing, waits end in 5 s | `storm`, 5 seeds | 1,430,960 requests and 16 million on a hot key, through 293 events | Held. The longest wait was 4.4 s, in a tight pool |
| The same | `storm` on `befe4a7`, 3 seeds, mostly leaves, restarts and power cuts | 1,201,535 requests, 175 events | Held |
| The same, with one memory node away | `suspensions`, 3 seeds | 1,007,040 requests, 125 events | Held. Keys waited 7.7 s with a second node's disk old or lost, which is outside the promise |
| One wrong clock expires no key early | `clocks` | 32,124 answers, 422 keys | Held |
| One connection's order | `forwarding`, `order_chaos` | 198,265 requests; 56,006 appends | Held |
| Scans, counts and deletes in a full pool | `sweeps`, `puts_hold_up_deletes --down` | 80,418 answers through 33 faults; 250 deletes | Held |
| Cut-off nodes lose their keys, and no others do | `cuts`, `island_takes_every_key`, `slow_suspension` | 5 rounds; one run each | Held |
| Libraries work with their defaults | redis-py, also with asyncio, ioredis, node-redis and GLIDE | 163,754 operations, 10 events | No error in joins, leaves or memory nodes' faults, but the refused `WATCH`. See below for the rest |
| B164, B165: order, and no write twice, on a slow pool with slow scripts | `slow_moves`, 7 runs, one on `befe4a7` | 313,121 replies | Held. On narrow links requests failed (B173) |
| B163: listings resume, and no open write lands after one | `open_writes` | 240 writes that "may yet" land, 16 connections | 12 counted again, and their 120 keys then stayed as they were. The 4 on the any-key port that had been refused a count were closed |
| B157: a pooled sweep deletes every key | `drivers/go/sweep.go`, through 4 joins and 4 leaves | 25 sweeps of 600 keys | Held, with no error |
| B155: a slow greeting gains no `WATCH` | ioredis 5 and 6 and iovalkey, on both ports, with stalls of 1.1 s, passwords, `RESET` and reconnections | 360 tries | All refused |
| B126: scans are whole | `library_scans` with redis-py 4.6.0 and 8.2.1, through 3 joins and 4 leaves | 1,884 scans | None missed a key. One of 4.6.0's failed on a node that had gone |

**Resent writes ran twice**, as [the manual](../docs/clients.md#resent-writes) warns. Default redis-py applied four twice when a compute node was killed, one of them a watched transaction that its program repeats on `WatchError`.
It also did so with no fault, when scripts queued for longer than its time-out of 5 s: 2 during moves, and 18 under more load with no move. Some ran four times. With a time-out of 30 s none did.
After a kill and a pause, node-redis and GLIDE gave errors, and node-redis waited over 5 s. A paused node failed one transaction of each redis-py client with `TRYAGAIN`.

Not repeated: upgrades, backups, torn disks, pools of one copy, and anything at full size. B126's fleet of one node was not tried.

## The checks since `9493c1a`

A model that wrote no product code checked each piece as it was merged, on debug builds, with fresh seeds, on four cores of a busy machine.

| Piece | Commit | Run | Checked | Result |
|---|---|---|---|---|
| Scans and named watches | `7786e72` | The 25 scripts of fixed losses and wrong answers | Once each | None showed |
| A node for each thread | `fac1c02` | `storm`, 3 seeds, with 1 to 3 threads | 2,167,068 requests, 207 events | Held. The longest wait was 2.6 s |
| Receipts | `e70671e` | `restores` beside an application | 19 runs, each through a fault | Each exited 0, and no key was wrong |
| Handover in one commit | `8a17c6a` | `storm`, 3 seeds, mostly leaves beside old disks and power cuts | 2,032,269 requests, 162 events | Held, with waits of up to 3.8 s. One group of 20,090 was undecided |
| The same | `8a17c6a` | The simulator | 604 seeds, 2,214,099 operations | One failed, in `unreachable`. That scenario alone failed 19 seeds of 45 |
| New types | `8a17c6a` | Random commands with odd arguments beside Valkey 9.1, comparing the keys too | 62,826 commands | A score's bound with a leading space was accepted. The other differences are documented, or are Valkey's own faults |
| Standing orders, cancelled drains, format 4 | `c667eb1` | `operators`, once on a migrated pool of `9493c1a` | 39 steps, 483,499 requests | No key was wrong. A drain that somebody else had cancelled exited 0, which is fixed |
| Format 4 | `c667eb1` | `upgrades` from `9493c1a` | 9 histories, with a drain cut short, a wiped disk and a dead node | Every key was kept. With a node dead or empty, `migrate` exits 1, and keys wait for `repair`. In a brimful pool, `repair` after a later loss stalled with under 100 KiB left, in 2 runs of 3, one of them on `9493c1a` |
| Front and owner; writes sent again | `b9def0d` | `storm`, 3 seeds; `forwarding`; `order_chaos`; `open_writes` | 1,125,402 requests and 9.9 million on a hot key, through 187 events; 68,362 answers; 57,217 appends; 240 open writes | Held. The longest wait was 4.2 s |
| One boot for each seat | `986cb0e` | The simulator | 600 seeds, 2,169,166 operations | Two failed, in `unreachable`, which was mended in `f2f56d0` |
| The same; pools' names; accepted losses | `fbac31b` | `storm`, `suspensions`, `sweeps`, `losses` twice, `wholeness` | 207,234 requests through 142 events; 235,432 answers; 12 accepted losses; 15 rollbacks | Held |
| Pages | `bbc35fe` | Random commands beside Valkey, with a cache of 64 KiB, some in transactions and scripts | 28,408 commands | The same, but for the greatest possible stream id |
| The same | `bbc35fe` | A backup and three restores of 21 collections, killing nodes and the tool; nine ways to delete, each beside kills; a full pool; a million members | 58 MB; 45 collections; 20 commands; 16 commands | Nothing was lost or left. Trimming or copying most of a million members exceeded a request's budget. Trimming no longer does |
| The same; a connection's states | `bbc35fe` | The audit with collections, 4 runs; `storm`, 2 seeds; `forwarding` | 932,279 answers; 839,266 requests through 117 events; 88,750 reads | Held, but that one audit [filled its pool](changed-tests.md#changes-since-9493c1a) |
| Pools' names | `bbc35fe` | Renamings beside a dead member, a rollback and a rival; nine commands with a wrong name | Once each | A member that was rolled back to before a renaming kept the old name after `repair`, which is fixed |
| Imports of collections | `bbc35fe` | `import --follow` of 22 keys, of up to 200,000 members, under writes and kills | Every member and consumer group | The same, but for three keys over the limits, which it named |
| Hashes and fields' deadlines | `1068d11` | Random commands beside Valkey; readers of expiring fields beside writers, through 10 faults; large hashes of `9493c1a`, migrated and restored | 44,920 commands; 44,772 pipelines; 4 hashes | Held. An old hash with a name of over 1 MiB can be read, and takes no new field |
| Everything so far | `4dfbad1`, `1068d11` | The simulator; `storm`, 2 seeds | 571 seeds, 2,167,846 operations; 372,359 requests through 146 events | Held |
| Earlier fixes | `c667eb1` to `bbc35fe` | The first scripts of B1 to B71 | 104, once each | 97 passed. Four stop at a `WATCH` that is rightly refused, and B56 and B57 are open. **B49 had come back** |
| The same | `16f4f64` | The fixed bugs' slow scripts, but for B82 and B86 | 38, once each | None showed, but B49's did not finish |
| B174 to B186 | `ee20ef5` | Their 14 first scripts, three times and once without their triggers | 56 | 12 passed each time. B176's found **a restarted node left with no keys**. B179's ends by starting a node on the expired certificate, which is now refused; the running nodes had kept the good one |
| The fixes of those two | `5d49aea` | B176's script three times and its control; B49's | 5 | All passed. The 22 leavers failed none of 5,159 requests |

Both regressions came with the new rules for moves, and passed the simulator's fresh seeds. Only the old bugs' scripts showed them, so the slow ones are worth running after any change to the planner.
The loads were not repeated after `1068d11`. Nothing was tried at full size.

### Collections in the audit

The search copies a group's state at each step, so a collection of thousands of members cannot be part of it. Members come in six batches of 1 to 900, which one command adds or removes whole,
and the state is a version for each. The batches' names and scores interleave, so each write touches every page, and a read of half a write matches no state. Ranks follow by arithmetic.
One client for each collection, with an exact copy, would have been simpler, but cannot see a stale read by another. The model was first run against Valkey: 208,238 answers, and no violation.

### Two commands that were overdue

An outside load once failed its limit on recovery, in one run of four, by two commands. It excuses a fault's keys for 4.75 s, and gives a command that is sent at the end of that time only 0.25 s more.
In two runs of `9493c1a`, no recovery took over 1.35 s, and a late partition would have made thousands overdue. With files in memory no wait outside a fault passed 90 ms. On a shared disk, five seconds
with no fault had waits of 264 to 779 ms. So a stalled sync at the end of an excuse is the likely cause. The failure itself was not reproduced.

## The checks since `a1a5019`

Another model, which wrote none of these pieces, checked them on debug builds, on four cores of a busy machine.

| Piece | Commit | Run | Checked | Result |
|---|---|---|---|---|
| The planner, receipts and collections | `a1a5019` | The simulator | 4,394 seeds, 16,537,341 operations | One failed: [`accept-loss` kept half a collection](bugs/accept-loss-keeps-half-a-collection.md) |
| A worker that has nothing | `a1a5019` | By reading | | [The rule was off while any slot was hot](standing-still.md#a-worker-that-was-left-with-nothing) |
| Raising the level | `a1a5019` | `levels`, 3 runs | 603,333 answers | Held |
| Twin disks | `a1a5019` | `twins`, 3 runs | 242,796 answers | Held. `9493c1a` failed 3 runs of 3 |
| `KEYS`, `RANDOMKEY`, watched fields | `a1a5019` | `listings`, 3 runs | 7,823 listings, 17,077 draws, 1,622 watches | Held. 236 more listings failed beside a fault, as they may |
| B174 to B186 | `414862d` | Their 14 first scripts, once | | As before: all but B179's last step |
| Placed mutations (D1) | `c0cf987` | `torn_verbs`, `torn_cluster` | 297 power cuts, 167 with torn sectors; 644,320 mutations; 209,557 requests | Held. How many were placed was not counted |
| The gateway | `c0cf987` | `gateways`, with one fault at a time and with three | 3,854,688 requests on shared counters, and 566,712 of the audit's | No request through a gateway's pipelines failed or ran twice. **Seven reads went backwards**: see below |
| The same | `3f295fb` | `impatience`, 2 runs | 1,210,166 writes, beside 3,702 that were given up | None landed late |
| Folded copies (C21) | `3f295fb` | `folds`, 3 seeds | 29 outages, and then 11 old disks and 7 empty ones | Every key and backup was right |
| All of those | `3f295fb` | The simulator | 1,347 seeds, 4,802,467 operations. 445 placed a mutation, and 40 folded | Held |
| Reads in two stages, the tick; from `151023f` also slow nodes | `9a394df`, `151023f` | 22 loads, once each, `storm` among them | | No answer was wrong. `outages` stalled in its default pool, when it stopped the only node of the second host, as `status` had warned. It passes on three hosts |
| The same | `151023f` | An outside load through pauses, kills and restarts at 10,000 a second, and through faults of memory nodes at 20,000 | 973,198 and 880,203 operations | Both linearizable, with waits of up to 1.2 and 0.13 s. The second missed its p99 of 50 ms in 4 seconds of 30, with 13 nodes on three shared cores |
| Blocking pops, channels, databases | `c238436` | `messages`, through 14 faults | 10,131 elements; 235,869 messages heard | None was lost or came twice. **Open: messages of `PUBLISH` and of scripts in one pipeline arrive out of order.** Either kind alone, with the scripts on one key, kept its order |
| Dealt seats | `c238436` | `operators` | 9 steps, 78,145 requests | Held. A node that erases itself (C24) was not tried |
| Files as people save them | `9a394df` | Passwords, secrets, certificates and keys, with other line ends, marks and spaces | 63 files | Each worked, but for the empty ones, whose errors say so |

### A read that went backwards through a gateway

One connection sent `GET z`, `MGET z x` and `INCR x`. The write carried the `MGET`, with which it shares a key (S25), and not the `GET`. The owner died. So the `MGET` was answered from the receipt, and the `GET` ran again on the heir and saw a later value.
It was suspected from the code, and the load was written for it. The audit ran beside it and saw nothing: its pipelines seldom have three requests for one group, which another client writes just then.

### The constants of time

Each of the 21 that came between `9493c1a` and `a1a5019` was read with its uses. No right answer rests on one.

| Constant | When it runs out |
|---|---|
| A receipt's life | The floor rises in the same batch, and a repeat gets `UNKNOWN`. But a sheet that is *damaged* is taken to cover only writes first sent up to that long ahead, so a sender's clock that is over two minutes fast could then run one twice. |
| A staging key's life | Adopting it counts its members, and fails. |
| A key's wait for a front's word, its memory of that, the time for repeats, the limit on `KEYS` | An error, or `UNKNOWN` |
| An offer's life and freshness, and the wait for the other promises | The seats decide, by CAS. At worst a takeover follows. |
| The rest | They pace polls, moves, repairs and the tools' waits. |

## A node that erases itself (C24)

The code was read at `3fb8f5c`, and these were tried on pools of four to six processes, under a standing order.

| After one node stops | Result |
|---|---|
| Its partner has a flipped bit in the middle of each segment | **The only sound copy was erased.** The repair copied the damage, the pool counted as whole, and the planner logged that everything had two copies |
| It is given up, its partner loses its disk before the repair, and that loss is accepted | **The only copy of 17 keys of 100 was erased** when the first node returned, with the same line in the log |
| It is given up, and its partner stops before the repair | Held: the disk was kept |
| Its partner returns on a snapshot, at once or 4 s later, with the owner alive or not | Held in 5 runs: nothing was given up |

Both failures came from asking the roots, which say only that a repair has nothing left to do. Now the planner first runs `check`, and `accept-loss` marks every node that was given up as not to be erased.
The planner reads the order and the member's entry again after the check. It costs a reading of the whole pool for each returning member, which has not been timed on a large one.

**A kept disk could not be used once the damage had been copied,** since no pointer led there. `accept-loss --member N` answered that all it held had another copy. Now it searches that disk for a sound record
with the same key, length and CRC, and swaps it in. Reading every other copy before a declaration would prevent it, but would delay each repair, and let one bad record stop it.

From reading alone:

- An erasure renames only that member's `disk`, so its siblings and other files stay, and a crash leaves the old disk or a draft.
- The mark names one disk, so a late or repeated one does nothing to the next, and another pool's disk is passed over. A running clone of the whole pool is not another pool: it could dismiss a member of the original that it had given up and then reached.
- `repair --lost` changes nothing for a node that the order has given up already, so that one is still erased.

## The checks since `d35bfb9`

A model that wrote none of the product checked these on debug builds, on four cores of a busy machine. Each row is one run unless it says otherwise.

| Piece | Commit | Run | Checked | Result |
|---|---|---|---|---|
| Shared reads of a hot key | `d35bfb9` | `hot_reads`, with no fault | 62,985 answers | **1,462 were stale** (B188): see below |
| A gateway's read ahead of a script | `d35bfb9` | One lost answer and a kill | 1 read | **It saw the later write** (B189) |
| `export --follow` | `d35bfb9` | `standby`, to a Valkey, a cluster of three and a Tenure | 179,712 writes of every type through 29 faults; 10,000 keys compared | Held |
| Keyspace events | `d35bfb9` | `events`, with faults and with only leaves | 868,097 events that were owed, to 35 subscriptions | Held. No leave disconnected a gateway's subscriber |
| Slow nodes, second reads, zones | `d35bfb9` | `slowness` | 241,410 answers, with 14 verdicts of slowness logged | Held. The longest wait was 2.1 s. Second reads were not counted, and M7 was not provoked |
| A gateway's login, with TLS on both sides | `d35bfb9` | 244 commands before a login; wrong and missing passwords; a rotation beside four kills | 137,670 increments | Held. No log had a password |
| Folding; members' numbers | `d35bfb9` | The deleted scripts of B68 and B72 | 10,000 unchanged values beside 150,000 puts; 254 members | Both passed |
| The fixes of B188 and B189 | `8fb1d5f`, `d985355` | `hot_reads`; `gateways`, now with undeclared keys | 1,682,163 and 1,420,551 answers | Held |
| Functions and settings with no lease | `26dd63f` | Changes beside calls at five ports, with and without faults, which paused a gateway too | 145,606 calls, 1,228 changes, 279 first events | Held. No clock was stopped, so the earlier code passes this as well |
| Late and waiting scripts (S22, S33) | `26dd63f` | `impatience`, now with undeclared keys; pipelines beside a model | 506,941 writes, beside 939 given up; 260,266 answers | Held |
| A returning disk (C24) | `8fb1d5f`, `26dd63f` | A clone that had given the node up; TLS with and without `--tls-ca`; 15 kills during the return | 1,000 keys in each | Held. On `d35bfb9` the clone had the disk erased |
| The same, with that node empty | `26dd63f` | | 1,000 keys | **The original served the clone's values** (B190): see below |
| Users | `d985355` | One file of 60 random users, here and on Valkey 9.1 | 30,000 commands, plain, queued and in scripts; 48 tries at another database | The same verdicts, but for 28 `GEORADIUS`es with two destinations, of which Tenure checks the one that it writes |
| A gateway's holds (S44) | `c526d21` | Six outages of 12 s, of the pool or of all compute nodes | About 550,000 answers | None was wrong. **A lone write waited 8.8 s for its error**, against 4.6 s before |
| B174 to B186 | `833978e` | Their 14 first scripts, three times with and three without their triggers | 84 | All passed but B179's three, which end by starting a node on expired files. With the good files put back for that step, it passed three times |
| B1 to B72 | `833978e` | Their first scripts, once | 105 | 98 passed. Four stop at a `WATCH` that is rightly refused, B56 and B57 are open, and B72's ran out of its 175 s. The same steps passed above, in 215 s |
| Loading neighbouring pages (T13) | `11142ab` | `pipelines`, twice | 1,739,351 replies | The same as Valkey's |
| Brief reads (S28) | `330be94` | `pipelines`, with and without faults; `slowness`; the users again | 1,345,518 replies; 176,307 answers; 30,000 commands | Held |
| Deferred connections (M9) | `330be94` | Two clients that await pipelines of 4,000, beside 150 with pipelines of 3,000 | 4 runs | No answer was wrong. **A pipeline took 11 to over 30 s** (B191), against 1.2 s before. On `26fc458` it took 1.4 s. No hang-up of a deferred connection was provoked |
| The cleaner's control | `6f3bc20` | `folds`, `strike` | 10,500 keys; 3 strikes | Held |
| Placing in the array (D2) | `f860927`, `20c8c43` | Long writes with a rival, a reader and closed connections; `torn_cluster` | 3,188 races, though only 7 MB were placed; 147 power cuts | Held |
| Everything so far | `20c8c43` | `storm`, `gateways`, `pipelines`, `hot_reads`, `impatience`, `messages`, `events`, `standby`, `sweeps`, `forwarding`, `order_chaos` | About 4 million answers, and 770,000 messages | Held |
| The same | `833978e` to `26fc458` | `operators`, 4 runs | | **Each failed** (B192): see below. A drain now waits for the seats, and the load passed once |
| The same | `26fc458` | `storm`, `slowness`, `folds`, `pipelines` | 1,232,157 answers; 16,000 keys | Held |
| The same | `20c8c43`, `8c6d344` | An outside load through pauses, kills and restarts at 10,000 a second, and through faults of memory nodes at 20,000, twice each | 1,940,860 and 1,759,216 operations | All linearizable. The first met its limits. **The second missed its p99 of 50 ms** in 2 seconds of 30, and then in 1 along with its p99.9, with 13 nodes on three shared cores. Its longest wait was 0.43 s |
| Importing databases | `8c6d344` | `import --follow` beside `MOVE` and `COPY`, through a fault | 28,950 writes; 12,000 keys | Held. After a `SWAPDB` it rightly exited 1 |
| Scripts that load while they wait | `7b40924` | `pipelines`, `gateways`, `hot_reads`, and pipelines beside a model | 1,564,675 answers | Held |

### Two more rules that went by a script's declared keys

S22 was known to look only at the keys that a script declares. A search for every other use of an order's keys found two more: the reads that may share a question (S16), and those that a write carries (S25).
The first needs no fault, only a key with 2,000 requests a second. No load had used an undeclared key on a forwarding port. `gateways`, `impatience`, `hot_reads` and `pipelines` now all do.

### A clone displaces its original

The clone was made by copying three directories of four, and running `move-memory` for each. Its standing order gave the fourth up, and later admitted an empty node at that address, which was the original's.
The original's workers then served the clone's data, and `status` showed four nodes up. Most likely they had read the clone's directory there, and followed its three moves. A real move leaves the same traces.
This case [now gives errors](bugs/B190-a-clone-displaces-its-original.md).

### A drain straight after an addition

**Open.** Within about a second of `add-memory`, `repair --drain` can exit 1, and say that seats are still moving after a cancelled drain or an evening out. It changes nothing, and advises trying again.
`operators` repeats a command only once, and at once, so it fails there with its default seed. The drain should wait for the seats itself.

### Tests that replaced scripts

| Bug | The script | The tests | Judgement |
|---|---|---|---|
| B68 | Searched the nodes' files for values that had moved | Believed the product's `relocated_bytes` | Weaker. The test now searches the files too |
| B72 | Added and drained 254 nodes, with no data | Uses numbers again under a limit of five, and reads data back; makes 3,000 changes to a model | As strict |

### Checkers that stay apart

The audit, the simulator and `storm` each search for an order, and were to become one. The simulator's is quick only because every write has a unique token, which it uses to prune. The audit's has no such tokens,
and lets a write of unknown outcome expire. `storm`'s is in Go, with its clients and a model of 30 commands. One search would need a hook for each of those, and the audit would lose its independence, so they were left.
The fleet's client and the serving tests' now share their socket and reader. The tools' client streams long replies to a file, and the conformance tests' keeps each element's type, so those two share only the parser.

## The checks for 0.4.0

A model that wrote none of the product checked these on four cores of a busy machine. `65813d0` was a release build, and the others debug builds. Each row is one run unless it says otherwise.

| Piece | Commit | Run | Checked | Result |
|---|---|---|---|---|
| The journal of 512 MiB | `65813d0` | `torn_verbs` on one node of 800 MiB | 23 laps; 1,355,331 mutations; 218 power cuts, 108 with torn sectors | Held |
| Closing under TLS | `65813d0` | Clients that never stop sending, on both ports and a gateway, while those leave | 45 connections; 4.3 million increments | Each ended cleanly, and none of the 320 unanswered writes ran |
| Relays' weights (S41) | `65813d0`, `194dfad` | `storm` with a hot key, 6 runs | 156 million requests on that key, through 305 events | Held. Only the last run halved a relay. That took pipelines of 1,500, and five heavy clients of eight on one address |
| A drain straight after an addition (B192) | `03ca467` | 26 of each, beside the audit and compute faults | 345,624 answers | Held |
| Hashes that end with their last field | `03ca467` | Beside Valkey: cold, through kills, restored, imported and exported | 39,978 replies | The same |
| An export that carries on | `03ca467` | `standby` to three kinds of destination, with its connections and the tool killed | 178,102 writes; 48 faults | Held. But **`--resume` from a new pool erased the standby** ([B194](bugs/B194-resume-erases-a-standby.md)) |
| Flags and files as people write them | `65813d0` | ACL files, gateways' addresses, `export`, `import`, zones | 88 inputs | **An import from the cluster itself undid writes** ([B193](bugs/B193-import-from-itself.md)). Some errors did not name their cause |
| Programs of `9493c1a` | `65813d0` | Its own `tests/clients`; its flags, commands, metrics and fields | Six libraries; 345 names | All passed. Only the tools' `TENURE.DIGEST` is gone |
| Clones made with `move-memory` (B190) | `f2ce0b6` | 21 at random, with a live, empty or no shared node; 36 real moves beside the audit | About 350,000 reads; 355,272 answers | None was wrong, and no real move stopped a node. **Two of three clones made without that command spoilt the original** ([B195](bugs/B195-a-plain-copy-damages-its-original.md)) |
| Plain copies (B195) | `3b55bae` | 22 whole copies; 8 that kept one of the original's nodes; aliases through faults | 200 keys each; 159,605 answers | The whole copies did no harm. **Five of the other eight gave the original their values,** as [the promises](../docs/promises.md#assumptions) warn |
| Long trims (T14); `expired` ahead of a write | `194dfad` | Beside Valkey, through kills; 16 kinds of command on expired keys | 214 trims; 3,600 keys | Held |
| Writes that wait for their reads (S25) | `194dfad` | `gateways`, `pipelines`, `hot_reads`, `impatience` | 3,570,151 answers | Held |

All three new bugs needed an operator's slip and no fault, and none would have been found by a load. Each came from pointing a tool at the wrong end.

### The last check

Release builds of `2515b8d` ran side by side on 16 cores of a busy machine, with fresh seeds. The steps of `scripts/audit.sh` ran at once, with one round each, not three.
On real processes no write was lost and no answer was wrong, but for the partial copies below. **One seed of the simulator failed, and is open.**

| Run | Checked | Result |
|---|---|---|
| `storm`, 3 seeds, and `suspensions` | 2,281,678 requests, through 410 events | Held. The longest wait was 2.6 s |
| `gateways`, with one fault at a time and with three | 753,622 requests on shared counters, and 346,791 of the audit's | Held. None of the first kind failed |
| `slowness`, `pipelines`, `impatience`, `hot_reads`, `operators`, `messages`, `events`, `standby`, `torn_cluster`, `sweeps`, `forwarding` | Over 2 million answers; 784,902 messages; 131 power cuts | Held |
| The audit's tests, with two copies and with one; the checker's; the long test of migration | 77 twice, with over 25 million answers | All passed |
| `audit-links.sh`, every kind, with two copies and with one | 6,289,304 answers | Held, with waits of up to 4.5 s. K13 did not show, though on `194dfad` it gave 5.0 and 11.8 s |
| `audit-power.sh`, likewise | 753,703 answers | No violation. With one copy it exited 1, because no write had been placed. It now asks that only of two copies |
| The simulator's long set | 5,000 seeds from 94000000; 19,165,866 operations | **94001228 failed** |
| The first scripts of B1 to B72 and B174 to B186 | 119 | 110 passed. B56 and B57 are open, and four of B20 stop at a `WATCH` that is rightly refused. B72's passed when given more time, and B179's with good files for its last step. B52's got no relays, twice, on busy cores; on quiet ones it passed |
| The faults of 0.2.2 | 21 cases | All passed |
| A fresh clone: both ways of `cargo install`, `tenure dev` with the README's requests, the examples through a gateway, and the release archive by the production guide, without systemd | | All worked |

`9e8d052` then changed the rule for copies. On `0f8078b`, `storm`, `gateways`, `audit-power.sh`, 24 clones, 34 real moves and aliases through faults held again, with 2,284,629 answers, and so did the 22 whole copies.
**Four of the eight partial copies still harmed the original.** In three pools of one copy, most keys then gave errors. In one of two copies, the copy's compute node restarted while one of its two copied nodes was down, joined the original, and wrote there.

In seed 94001228, a key was read 60 ms after its deadline, where clocks were at most 50 ms wrong. One had been stepped 42 ms before. The next read found it gone, and it did not return.
Whether the node's time or the checker's allowance is at fault was not traced.

## Late writes, by any route

`storm` let a write that timed out land at any time, so it could not see one undo its client's next write. With `cross=1` the client closes, overwrites the keys, usually through another front,
and the search may not place the old write after that. Only a plain `SET` or `DEL` counts as the overwrite, since other requests may be answered while a write that began in time is still being saved.
No client's link is cut then, because a close that is held back breaks [an assumption](assumptions.md).

Each row is one run on 513b6629, on four cores of a busy machine.

| Load | Requests | Abandoned writes | Groups with a late write |
|---|---|---|---|
| Every fault, with clients that keep their connections for seconds | 391,787 | 400 | 0 |
| Kills and freezes only, with twice the clients, and hasty ones that often connect anew | 566,109 | 889 | 2 |
| The same, as `cross=1` now has it | 635,917 | 1,844 | 9 |
| Every fault, with TLS | 724,306 | 889 | 0 |

Each late write had been sent to a node that was starting (B502). The load sends no scans or counts, so it cannot find a write that waits behind one.
