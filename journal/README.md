# Journal

Why Tenure is built as it is. Each file takes one decision: the problem, the options, what was measured, and what failed.
Its figures are of the commits that it names; [docs/](../docs) has the present ones. The sides that lost are patches in
[experiments/](../experiments), and each begins with the commit that it applies to.

[bugs/](bugs/README.md) has an index and a file for each bug found since release 0.3.0: how it was found, its cause, and its fix or what is known of one.

## The design

Read these first, in order.

| File | Decides |
|---|---|
| [01-the-job](01-the-job.md) | The workload, and which measure matters |
| [02-the-bottleneck-in-dinomo](02-the-bottleneck-in-dinomo.md) | A log, index and cleaner for each partition, not one shared index |
| [03-fencing](03-fencing.md) | How a paused owner is stopped with only read, write and CAS |
| [04-space-and-cleaning](04-space-and-cleaning.md) | Finding free space, and when to clean, with no allocator |
| [05-cpu-per-request](05-cpu-per-request.md) | Where CPU time goes; epoll or io_uring |
| [request-path](request-path.md) | What a hit, a miss and a put cost; prefetching in groups, and where replies are kept |
| [frames-and-turns](frames-and-turns.md) | How often a worker talks to the pool, and whether it polls |
| [06-baseline](06-baseline.md) | The commit that later work is measured against |

## The pool

| File | Decides |
|---|---|
| [memory-image](memory-image.md) | Where a memory node keeps its array, and how it writes it back |
| [writing-once](writing-once.md) | How a memory node commits, and how often a byte reaches the disk |
| [erasing-a-disk](erasing-a-disk.md) | When a node that was given up may erase its disk |
| [init](init.md) | An `init` that can be raced or repeated |
| [homes](homes.md) | Which memory node is a partition's home |
| [segments-and-checkpoints](segments-and-checkpoints.md) | Segment size and checkpoint interval |
| [stranded-space](stranded-space.md) | What bounds the space that crashes strand |
| [old-disks](old-disks.md) | Noticing that a memory node has come back with an old disk, in a pool of one copy |
| [two-copies](two-copies.md) | Seats, runs and cuts: where the rules left a choice, and what a second copy costs |
| [confirmed-reads](confirmed-reads.md) | Reads that ask, or leases that expire |
| [repair](repair.md) | Knowing what lacks a copy, and restoring it behind traffic |
| [reading-both-copies](reading-both-copies.md) | Who reads both copies, and when |
| [hosts-and-zones](hosts-and-zones.md) | Which memory nodes may fail together, and what waits for that |
| [order-of-changes](order-of-changes.md) | One agreed order for changes of members |
| [moving-a-seat](moving-a-seat.md) | Giving up a seat only once its replacement is trusted |
| [last-batch-in-place](last-batch-in-place.md) | A takeover that needs no space |
| [room-for-the-index](room-for-the-index.md) | What a full pool keeps for the largest partition's next cycle |
| [longer-reserve-lists](longer-reserve-lists.md) | Keeping a large enough reserve on a large memory node |
| [which-layout-to-believe](which-layout-to-believe.md) | Noticing a disk from before a migration |
| [migration](migration.md) | Finding room for seats in an old pool, and a migration that can be raced or repeated |
| [levels](levels.md) | Pool format 4, shutting out old releases, and raising the level under load |
| [naming-a-pool](naming-a-pool.md) | How a node is told which pool it serves |
| [standing-orders](standing-orders.md) | Repair that outlives its command, and losses that are declared with nobody awake |
| [hidden-keys](hidden-keys.md) | A second namespace in the index |
| [cycles-at-once](cycles-at-once.md) | What limits pure writes, once the disk does not |
| [slicing](slicing.md) | One scheduler for a worker's background work |
| [one-verdict-on-space](one-verdict-on-space.md) | One verdict on free space |
| [steady-cleaning](steady-cleaning.md) | The pace of cleaning, and the size of partitions |
| [requests-of-the-disk](requests-of-the-disk.md) | What a put costs a memory node and its disk |
| [folding](folding.md) | Folding: losing a zone, and writing on |
| [large-machines](large-machines.md) | Several members on one machine |
| [near-copies](near-copies.md) | Reading in one's own zone |
| [overlapping-appends](overlapping-appends.md) | Several batches of a partition in flight |
| [placing](placing.md) | Long mutations go straight to the image |

## A compute node

| File | Decides |
|---|---|
| [bytes-in-flight](bytes-in-flight.md) | What bounds the memory of requests and replies, and who waits at the limit |
| [cache](cache.md) | Which values to keep, and how to divide the budget |
| [overwriting-cold-keys](overwriting-cold-keys.md) | Whether a write reads the old record first |
| [reads-and-pending-writes](reads-and-pending-writes.md) | Whether a read waits for other clients' writes |
| [cluster-time](cluster-time.md) | Whose clock sets and judges a deadline |
| [request-order](request-order.md) | Keeping a pipeline in order through moves and refusals, and a watch on its connection |
| [refusals-are-final](refusals-are-final.md) | Order for any sender, with no guess about what it has seen |
| [prompt-commits](prompt-commits.md) | Committing with no task for each batch, and what a request costs |
| [rounds](rounds.md) | When frames leave, and what a pooled request costs |
| [crossing-segments](crossing-segments.md) | A batch that fills its segment, and waits for no other |
| [sharing-cores](sharing-cores.md) | Two polling threads on one core |
| [callers-shares](callers-shares.md) | Each caller's share of an owner's replies |
| [sharing-links](sharing-links.md) | One connection for all the members of a process |
| [given-up-writes](given-up-writes.md) | Making sure that a forwarded write cannot land late |
| [late-writes](late-writes.md) | Refusing a write whose client has given up on it |
| [threads](threads.md) | Messages or locks between a node's threads |
| [allocator](allocator.md) | Keeping resident memory near the cache's budget |
| [read-window](read-window.md) | Where a flood of uncached reads waits |
| [busyness](busyness.md) | What to scale on, since CPU use is high at any load |
| [floods](floods.md) | Keeping overload from causing takeovers, or lengthening them |
| [front-and-owner](front-and-owner.md) | The boundary between clients and the store |
| [receipts](receipts.md) | Where a write's reply is kept so that it runs once, and how that is forgotten safely |
| [repeating-forwarded-writes](repeating-forwarded-writes.md) | Sending a write again after its owner's death |
| [holding-frames](holding-frames.md) | Holding frames for a common tick |
| [storms](storms.md) | Storms of reconnections, and overload |
| [turns-and-lone-reads](turns-and-lone-reads.md) | Longer turns, and reads without lines |
| [brief-reads](brief-reads.md) | Taking `GET`s in runs; what a hit, a load and a `SET` cost |

## The fleet

| File | Decides |
|---|---|
| [one-rule-for-takeover](one-rule-for-takeover.md) | Who takes over. It replaces the failure handling of the next four. |
| [control-plane](control-plane.md) | Noticing deaths, electing a planner and publishing plans |
| [flapping-links](flapping-links.md) | Serving within 5 s while links flap or lose packets |
| [starved-workers](starved-workers.md) | What overload may be blamed for, with 80 workers on two cores |
| [reachability](reachability.md) | Who finds that a node cannot be reached, and why a cut deposes nobody for ever |
| [split-networks](split-networks.md) | Serving every home from one side of a split, with or without a keeper |
| [joins](joins.md) | Warming, pacing and balancing, so that a join does not show |
| [evening](evening.md) | Why seconds are late; overload without moves; the pace of moves; relays only for a strained owner |
| [balancing-work](balancing-work.md) | Whether a saturated fleet balances requests or their cost |
| [following-the-load](following-the-load.md) | Levelling a pressed fleet, and what a freeze costs |
| [door](door.md) | What a front admits under overload |
| [overload](overload.md) | Fairness, and why nothing is refused |
| [hot-keys](hot-keys.md) | Relays that ask, or copies that are invalidated |
| [whom-a-connection-reaches](whom-a-connection-reaches.md) | Proving pool and node, two nodes under one address, and sharing out descriptors |
| [scale](scale.md) | What 400 million keys and 1,000 nodes needed |
| [where-the-time-goes](where-the-time-goes.md) | The full-size run, beside the hardware's limits |
| [figures-at-scale](figures-at-scale.md) | Earlier figures from separate machines |
| [scaling-by-itself](scaling-by-itself.md) | Scaling by the nodes needed, and by the clock |
| [separate-machines](separate-machines.md) | Why Valkey is ahead on separate machines |
| [losing-a-zone-at-the-peak](losing-a-zone-at-the-peak.md) | The evening at full size, with a zone lost |
| [flat-syncs](flat-syncs.md) | What the disk costs a request's tail |
| [widest-gaps](widest-gaps.md) | CPU a request beside Valkey, for each kind of request |
| [figures-of-0.4.0](figures-of-0.4.0.md) | The release's runs, and how far hosts move them |
| [figures-of-0.5.0](figures-of-0.5.0.md) | The release's runs, and the rate at which the evening holds |
| [limits-of-the-fleet](limits-of-the-fleet.md) | What limits twelve nodes on one machine |
| [standing-still](standing-still.md) | When partitions move |
| [receivers-set-the-pace](receivers-set-the-pace.md) | Who starts a move, and stopping for one commit |
| [evening-events](evening-events.md) | What makes the evening late |
| [stalled-members](stalled-members.md) | Acknowledging a late write from any two seats |
| [two-seats-on-one-machine](two-seats-on-one-machine.md) | Keeping a root where the loss of one machine of two leaves it |
| [rehearsal](rehearsal.md) | A run at a quarter of the size, and beside Valkey |
| [second-run-at-full-size](second-run-at-full-size.md) | The evening at full size, with two threads on each server |
| [briefings](briefings.md) | What a move and a takeover read |
| [pace-of-moves](pace-of-moves.md) | How many partitions move at once, and levelling under overload |
| [planned-heirs](planned-heirs.md) | Heirs that leave the fleet level after any loss |
| [slow-nodes](slow-nodes.md) | Nodes that are slow but alive |

## Collections

| File | Decides |
|---|---|
| [collections](collections.md) | Four ways to store a large collection, measured |
| [storing-pages](storing-pages.md) | Loading pages on demand, and finding those that a blind `SET` orphans |
| [collection-commands](collection-commands.md) | How each type is filed, and searching nearest first |
| [hashes](hashes.md) | Two forms of a hash, and deadlines on fields |
| [long-commands](long-commands.md) | Commands as plain functions that can pause |
| [drivers](drivers.md) | Drivers: fewer pages for a lookup, a rank and a search |

## Clients and tools

| File | Decides |
|---|---|
| [commands](commands.md) | A parser of our own, and Valkey as the specification |
| [request-budget](request-budget.md) | What one request may cost a worker, and running large ones in slices |
| [scripts](scripts.md) | Pausing Lua anywhere, undeclared keys, and where a script is looked up; what Valkey's own tests found |
| [clients](clients.md) | Who is slow after a crash, and what a leaving node owes each library |
| [scanning-each-node](scanning-each-node.md) | Fixed shares, and then one node that lists everything |
| [tls](tls.md) | Where TLS goes |
| [transfer](transfer.md) | Backup, restore and import as ordinary clients; one instant for each slot; following a live source |
| [history-cursor](history-cursor.md) | Reading the log as a history |
| [changes-and-standby](changes-and-standby.md) | Following the archive |
| [promotion](promotion.md) | Making a promotion final, and fixing its target |
| [archive](archive.md) | The archive, and rewinding from it |
| [rewinds-that-know](rewinds-that-know.md) | What a rewind may replace, and which seconds are known |
| [who-costs-most](who-costs-most.md) | Naming the keys and clients that cost most, behind gateways too |
| [export](export.md) | A way out: export, and the feed that it follows |
| [gateway](gateway.md) | The gateway |
| [forwarding](forwarding.md) | What a forwarded request costs, and the pacing of batches |
| [nodes-that-fail-together](nodes-that-fail-together.md) | Nodes that fail together |
| [waiting-and-publishing](waiting-and-publishing.md) | Waiting, publishing, and what else applications need |
| [a-script-waits-for-its-messages](a-script-waits-for-its-messages.md) | Why a script's reply waits for its messages |
| [sharded-subscriptions](sharded-subscriptions.md) | Where a cluster client's sharded subscription lives |
| [giving-up](giving-up.md) | How 0.5.0 decided whether a write's client had given up |
| [giving-up-by-order](giving-up-by-order.md) | The order of events decides that, and no age |
| [users](users.md) | Users and their rights |
| [bullmq-rate](bullmq-rate.md) | Why BullMQ is slower than on Valkey |

## Testing

| File | Decides |
|---|---|
| [fresh-pools](fresh-pools.md) | Why a fresh, roomy pool is slow |
| [what-the-disk-costs](what-the-disk-costs.md) | Where a commit's time goes |
| [commits-and-cores](commits-and-cores.md) | A commit's tail: requests, cores and the host |
| [late-windows](late-windows.md) | What makes the evening's windows late |
| [backlog-of-a-freeze](backlog-of-a-freeze.md) | Why a freeze makes other keys late, and how soon maps show a takeover |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Throughput before and after the fixes in bugs/ |
| [assumptions](assumptions.md) | Which bugs no server can prevent, and the attempt to break each argument |
| [changed-tests](changed-tests.md) | Which changed tests were looser, and how each was restored |
| [test-code](test-code.md) | Which harnesses and clients were merged |
| [steady-tests](steady-tests.md) | Why tests failed now and then, how many run at once, and CI's two tiers |
| [simulation](simulation.md) | How the simulator is built, and every bug that it found |
| [simulated-processor](simulated-processor.md) | What simulated work costs, and the simulated evening |
| [breaking-the-fixes](breaking-the-fixes.md) | An independent attempt to break each fix since 513b6629 |
| [recorded-check-of-1372c49e](recorded-check-of-1372c49e.md) | The recorded loads under faults, and an attempt to break the rule for given-up writes |
| [recorded-check-of-a858e1ad](recorded-check-of-a858e1ad.md) | The same for bridges, shared connections and the archive |
| [recorded-check-of-9cc010f9](recorded-check-of-9cc010f9.md) | An earlier such check |
| [recorded-check-of-briefings](recorded-check-of-briefings.md) | The same for briefings, the disk's path, the feed and the standby |
| [recorded-check-of-0.5.0](recorded-check-of-0.5.0.md) | The same for stopped and wrong clocks, zones, one copy, buckets, delays and users, and on the release |
| [outside-testing-of-the-core](outside-testing-of-the-core.md) | What a recorded load found in 0.5.0 with TLS, relays and bad links, and its leads |
| [outside-testing-of-the-tools](outside-testing-of-the-tools.md) | The same for backups, imports, exports and repairs |
| [attack-on-archive](attack-on-archive.md) | What an attempt to break the fixes of the archive and the standby found, and its leads |
| [attack-on-bridges](attack-on-bridges.md) | The same for bridges, watches and messages |
| [attack-on-late-writes](attack-on-late-writes.md) | The same for writes that were given up |
| [outside-testing-of-the-clients](outside-testing-of-the-clients.md) | The same for queues, scripts, users and limits |
| [checks-of-changed-tests](checks-of-changed-tests.md) | Whether each changed test is as strict as before |
| [outside-check](outside-check.md) | Checking the promises with no code in common, and each run's results |
| [generating-load](generating-load.md) | Load that measures the server and not the generator |
| [checking-every-answer](checking-every-answer.md) | Checking linearizability at a benchmark's rates |
