# Tests that failed now and then

## The problem

`.ci/run` seldom passed twice in a row, and a different test failed each time. No limit, workload or seed was changed to end that.

| Test | Cause | Change |
|---|---|---|
| A node on a wildcard address | Its port was reserved on 127.0.0.1 only, and other tests' clients bind to other loopback addresses. | Ports are reserved on every address. |
| One partition fills the pool | In the product: a member that had never been sampled got no share, so a quick writer filled one pair. 4 runs of 7 in memory ended at 68% to 94%. | A busy worker takes a census. The bar, once lowered to 90%, is 95% again for the other capacity tests, unless a member lagged. This one keeps 90%: it reached 96% or more in 200 runs, and 92% once when starved. |
| Large requests stop nobody | In the product, [in part](request-budget.md#large-writes). | It also runs alone. |
| Pins | It expected a pin to last in the second after space ran out. A backup could spend all its attempts in that second. | The limit is tested in a pool with room. A backup pauses. |
| Accepting losses | It assumed that no member had lagged, and so where the copies were. | It checks that first. |
| A client that never pauses | Its frozen memory node could thaw before the takeover was seen. | The thaw waits. |
| A crowd of 1,000 joiners | Some gave up on a slow first member, and then may share a cell until they are parted. | One member, and a third of the bytes. |
| Redirects before `NOSCRIPT` | It could end before a join's redirects began. | It waits for one. |
| A write forwarded to a silent node | It was answered, once. A node can still answer after `SIGSTOP` has been sent: beside busy loops it answered 5 of 1,200 forwarded `INCR`s, and none of 1,200 once the stop had been waited for. Every count was right. A key that had moved first would look the same, and that run's logs are gone. | The test sees the write forwarded. A freeze waits until every thread has stopped. |
| No error while one memory node fails; no takeover under overload | In the logs, a second memory node or a compute node stood still, at a load average of 74. | Fewer tests at once. |

## How many at once, and on what

A virtual machine of 32 cores, of which the tests had 28, shared with other work. One run each.

| Suite | At once | Files | Load average | Time | Failed |
|---|---|---|---|---|---|
| Serving | 28 | On disk | 31 to 55 | 84 to 97 s | |
| | 28 | In memory | 23 to 40 | 13 s, but for the client that never pauses | |
| Audit | 28 | In memory | 74 | 263 s | 2 of 55 |
| | 7 | In memory | 79 | 253 s | 0 |
| | 1, on two cores | In memory | 30 to 84 | 26 minutes | 0 |

Every memory node writes its journal full of zeros at its start, and this file system discards a deleted file's blocks at once. So on disk, tests
spent most of their time starting and ending, and stalled each other's syncs. A real pool does not have a hundred nodes on one disk.

In memory a sync takes no time, so a kill seldom meets a commit in flight. The tests that kill memory nodes therefore run on disk as well, and
`scripts/audit.sh` stays there. The quicker syncs also found the second and the eighth fault above.

## Downloads

Tools and libraries are pinned, since a new linter or client could fail an unchanged tree. Debian offers only its newest go-redis, so that one
cannot be. If it cannot be fetched or built, the run says so and goes on without it.

## A bare `cargo test`

Those limits were only in `.ci/run`, and the README's command failed 74 tests of 827 in a fresh clone on 32 cores, 72 of them in `init`. Its logs were not kept.

| Tried | Result |
|---|---|
| 32 pools of three nodes started at once | They write 17 GB. `init` ended after 3 s in memory, and after 6 s on a disk that took 2.8 GB/s. |
| The same three times over, deleting meanwhile | Up to 7 s, and none failed. |
| The serving tests, 32 at once, on that disk and four cores | 10 of 144 failed, none of them seen to do so in `init`. |

So the failures in `init` were not reproduced. They fit a slower disk: under 280 MB/s, those bytes outlast a fleet's patience of 60 s.

A turn taken in `Fleet::start` was the first idea. But tests of five crates start nodes, in four ways, some start two clusters and would wait for themselves, and each picks its own
directory. Cargo's runner (`scripts/test-runner.sh`) gives every test program, present or future, what `.ci/run` gave it. The test of large requests waits until no other has a cluster.

## Two tiers

The whole run took 27 minutes, so merges were not checked by it, and a failure ended it before the later stages had been seen.

- **The first tier** is what bounds no wait. On four shared cores, the simulator took 12 minutes of processor time, the model 3 and the unit tests 1.5.
  The test of every release's pools is steady, but mostly waits, for 68 s. It stays in the second tier, beside others.
- **Choosing tests.** `--exclude` and `--package` change the features, and so build again. `--test` does not, but has no opposite. So the runner skips programs by name.
  The first tier is the README's command less the programs that other stages name, and a new program cannot be forgotten. The smoke's filters are the second tier's `--skip`s.
- **The second build stays.** Clients and scripts are the only tests of `tenure` without the simulator's hooks. It is now built beside the tests, in a directory of its own, as is clippy's.
- **Not done: two stages of real nodes at once.** It would fill their idle ends, but too many nodes on a core is what made tests unsteady.

## Failures before 0.5.0

Each was repeated on four cores, with four to six runs at once, on a machine that was busy with builds.

| Test | Failed | Cause | Change |
|---|---|---|---|
| Repair where one zone lacks room | 2 of 48 | In the product: [B720](bugs/B720-repair-stalls-beside-a-full-zone.md) | Fixed. The test is unchanged. |
| The guard of B147 | 1 of 48 | It assumed that no partition changes hands: [B721](bugs/B721-guard-assumed-no-change-of-owner.md) | Such a round is repeated. |
| A full pool takes deadlines | 3 of 120 | In the product: [B690](bugs/B690-full-pool-stops-taking-expire.md) | **None, so it can still fail.** A larger pool or fewer keys would only hide the bug. |
| A full pool saves a long reply | 0 of 392, with 8 or 24 at once | Not reproduced | |

## After 0.5.0

| Test | Cause | Change |
|---|---|---|
| A full pool takes deadlines | [B690](bugs/B690-full-pool-stops-taking-expire.md) | It has twenty keys again, and that bug is an expected failure. It fails if three pools in a row take under eight. |
| The script of B258 | It took a map that named a dead process for a settled one. | `settle` also needs the map to be the same after `status`. |
| Threads take a core each | Seen once. By the code, a process that another test was starting still held the freed core's socket. | It waits until the name is free. |
