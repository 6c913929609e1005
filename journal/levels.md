# Levels, and the last upgrade that stops the fleet

## The problem

Every change of format stopped all compute nodes, and one that did not bump a version crashed the old ones (B154). Worse, a seat of an unknown version read as a damaged one. By the code, an owner
that wakes to three such seats replaces each with its promise and no root. A worker of two copies read a superblock only once for each boot, so no number there could stop it.

## Shutting out the releases before

| Option | Why not, or why |
|---|---|
| Wrap each new seat in a valid old one with no root and a higher epoch | It protects the data, and fits the 34 spare bytes exactly. But the sleeper would still beat, stand for planner and write old plans, and the wrapper would stay in the format for good. |
| Also give it a false address in the directory, so that it drops its links | It acts only once the sleeper has read a notice, and is a second trick for old programs. |
| Have the memory node look at the superblock | It would no longer offer only three verbs. |
| Version 2 of the memory-node protocol, with the same frames | **Chosen.** `migrate` reaches only memory nodes that no old worker can. One that goes back to the old program has a new boot, so its superblock is read and refused. It needs no code. |

The price is that memory nodes restart while the compute nodes are stopped, and not in turn afterwards. In return, B128 and B154 cannot arise.

## From format 3

With no old worker left, the seats need not be rewritten: the new release reads them, and each owner writes them anew. So the migration is a **lift** of each disk by itself, and takes a few round trips
for each member. It needs no order among the disks and no record of progress.

It goes on without a minority of members. Otherwise a pool with a dead machine would be stuck: this release's `repair --lost` needs level 4, and the old one's cannot reach the memory nodes.

**Wrong guess.** The first test expected such a pool to serve at once. Both other memory nodes have just restarted, so its keys wait for the third or for `repair --lost`, as after any double restart.

## Raising the level

| Option | Why not, or why |
|---|---|
| Decide it by the members' ballot | A level only rises, and rivals want the same. A maximum needs no agreement. |
| Trust the check that every node reads it | A node may be asleep, or start just afterwards. |
| Check the running nodes, and let every word defend itself | **Chosen.** The check only spares clients an error. Safety comes from the root, which any later owner must read, and from C17. |

Workers read the superblock along with the directory, whenever the notice changes, so an idle fleet sends nothing more.

A process that meets a newer word closes its links before the call returns. Callers may go on to treat the word as damaged, but can no longer act on that. The alternative was a new error through every caller.

## The first upgrade that rolled

Three changes after `65813d0e` broke C16, and no test saw it, since CI has no second build. None needed a level in the end.

| Change | What `65813d0e` does with it | Outcome |
|---|---|---|
| A trailer after a write's error, and `TOO_LONG` | Passes both to the client (B359) | Version 5 of the channel. A level would not do: `migrate` does not know of gateways |
| A bit for plain leaves | Keeps it while it adds runs (B360) | The bit speaks only of the leaf's own page |
| A longer summary of a hash | Calls it damaged (B361) | Withdrawn |
| More flags in a directory entry, more hidden keys, a memory node's `mark` | Ignores them | Kept |

`tests/known-bugs/loads/rolling.py` upgrades three memory nodes and three compute nodes, goes back, and upgrades again. It has a gateway of each release, and a fault after each compute node's restart.
In one run of 150 s the audit checked 530,513 answers and the pipelines 1,176,087, and none was wrong. 45 of the pipelines' requests got `UNKNOWN`, all of kinds that version 4 may fail to carry.

## Fixtures

`0.3.0-9493c1a.tar.gz` has a stopped member whose seats are suspended. A pool with a packed reserve list needs a node of 190 MiB, and came to 5.9 MB, beside a repository of 10 MB. So only its list is kept.
The whole of it was migrated and read once.

## Measured

All on debug builds, on a machine with a load of 60 to 100 from other work.

A compute node of `9493c1a` was frozen through the upgrade of 2,000 keys, and `migrate` took 23 ms. Once woken it refused a read and a write, and it refused a write after the memory nodes had gone back to the old program. A new one did not start. Every key was right.

[A build of level 5](../experiments/level-5.patch) stores seats backwards and speaks a later version of both protocols. Under 15,000 requests a second, three memory nodes and four compute nodes were rolled to it, and one back and forward again.
Then the level was raised, and one node of each kind restarted.

| Rolled to | Answers checked | Wrong | Failed | Connections lost | Longest wait |
|---|---|---|---|---|---|
| Level 5, four runs | 0.72 to 0.95 million each | 0 | 0 | 1, 4, 4 and 0 | 569, 586, 582 and 109 ms |
| The same build, one run | 0.95 million | 0 | 0 | 2 | 569 ms |

Each lost connection left writes of unknown outcome, 132 at most in a run, which the generator sent again. They do not come from the level. Restarting only compute nodes, each at its old address, lost 2 and 4 with `9493c1a` and none in two runs with this build.
Restarting only memory nodes lost none.

The cause is slots that come back. A survivor redirects a slot to the restarted node, and gets it again when that node next leaves. A connection never serves a slot that it has refused, so it is retired, and one that is never quiet is cut after 0.4 s.
With two nodes, where every slot must come back, four restarts lost 6 connections. Each close in mid-burst was logged by a node that was not leaving, for a connection with 5 to 14 refused slots.
The planner now avoids such returns (M6). With four nodes restarted twice each, that lost none in two runs, against 2 in one run before it. Through a gateway, neither fleet lost any.

CI has no second build. Its later release is a debug build that is told to pretend, which differs only in the levels that it writes and reads. No record kind depends on the level yet, so `Partition::level` has no caller.
