# B1 (K8): writes of `restore` and `import` landed after they had exited 0

- **Found by** dropping a tool's packets for some seconds, on real processes.
- **Showed as** hundreds of the application's writes going back to the backup's values, 6 to 12 s after exit 0.
- **Cause.** After a time-out the tool closed its socket and sent the writes again on another. The kernel went on retransmitting the first ones, even after the process had ended.
- **Fix.** Each write names the version that its key had a round trip earlier, and the owner refuses it if that has changed. Any later write, its own repetition included, makes it void,
  and so does a change of owner. `--follow` no longer needs to copy doubtful keys again.
- **Costs.** One more round trip, and one more small request, for each key. The tools need nodes of this release. On four busy cores, a million keys of 100 B were restored in 9.4 and 9.8 s, against 8.9 and 5.6 s;
  with values of 1 KB the difference was within the noise.
- **Tests.** `data::late_writes`, in which a relay keeps the first writes until the application has changed one key and deleted another. Both fail on 0.3.0.

| Not chosen | Why |
|---|---|
| Reset the socket | A proxy or a frozen node may hold the bytes already. |
| Have the node close the old connection | That node may be out of reach for good, and the write may have been forwarded. |
| A deadline on each write | It would make a clock decide what is stored. |
| One fence for each partition | Half the requests, but new state in the store, and one job's fence would void the others' writes. |

## What the first fix got wrong

It shared the versions of `WATCH`. A restore then pushed out three quarters of applications' watches, and with 256 jobs pushed out its own and never ended. And a key that was absent
kept its version through `DEL` and `FLUSHALL`, so a stopped restore's writes could follow them. Tools now have a table of their own, whose versions also end with an update that
wrote nothing, and with a listing of the partition. A job that loses most of its versions asks for fewer.

A write whose reply was lost was also repeated over what an application had written since. In a cluster that was empty, a repetition now leaves a key that exists.

## Repetitions

With `--overwrite`, a write whose reply was lost was still repeated, even if it had applied and an application had since written the key. In every mode, the repetition brought back a key that had been deleted.

- **Fix.** The tool counts the tries that got no reply, or `UNKNOWN`. If such a write's version has ended, it can no longer apply, and the tool looks at the key (`transfer/src/doubts.rs`):

  | The key | Then |
  |---|---|
  | Holds what was sent, or that has expired | Done |
  | Exists, without `--overwrite` | Kept, as before |
  | Is as it was before, or that has expired, and its owner knows of no write | Repeated. This is an ordinary crash. |
  | Anything else | Left alone and named, and the tool exits 1 |

  An owner knows of a write if it issued the version in this stay of the partition, and has not aged it out. So a lost connection alone hides nothing, not even a `DEL`.
  A damaged value is a state like any other, so it can still be overwritten. `--follow` repeats every write, since nothing else may use its cluster.
- **Why exit 1.** A changed key may be the application's `HSET` on top of the old value, with the restored one never applied.
- **A trap.** A read may precede a write that is being saved, and would show the old value after the tool's own write. So `TENURE.DIGEST` counts as an update.
- **Costs.** With `--overwrite`, a third round trip, in which owners read every old value. It was not timed against the old code. An update that wrote nothing, or an expiry, also counts as a known write, and so can have a key named needlessly.
- **Tests.** In `data::late_writes`, `..._does_not_bring_back_a_deleted_key`, `a_restore_that_overwrites_and_lost_its_replies_...` and `nor_does_it_if_the_owner_has_crashed_since` fail without the fix.
  The first two also fail with the comparison alone. `writes_that_a_crashed_owner_never_ran_are_repeated` guards the ordinary case. Six restores of 150,000 keys, through 13 kills and freezes of compute and memory nodes, all exited 0 with no key wrong.

## What that left

The reply is lost, the write had applied, an application puts the key back exactly as it was (usually a `DEL` of a key that was absent), and the owner has changed or has issued over 112,000 versions since.
Then the write was repeated. Once a checkpoint has dropped the tombstone, the pool is the same as if the write had never come.
The restore might as well have reached that key later, so only an application that had already seen the restored value can tell.

| Option | Why not |
|---|---|
| Never repeat, and exit 1 | Every crash of an owner would fail the restore. |
| The heir looks for the key in the log | A restore starts a checkpoint with every twentieth of the keys, so it would often have no answer. |
| Write a marker key with each load | It is exact, but users would see the markers, and a stopped restore would leave them. |

## Receipts

The last of those options was the right one, once markers could be [hidden](../hidden-keys.md) and bounded. Each load now names a sender and a number, and a repetition gets the [receipt](../receipts.md) of the first.
`doubts.rs`, `TENURE.DIGEST`, the third round trip of `--overwrite` and the owner's record of ended versions are gone, and no key is named as having changed.

- **Versions stay.** A receipt stops a second run. It does not stop the first from arriving after the tool has been killed and the application has moved on.
- **`CHANGED` is now final.** It comes only from an owner that has found no receipt, and the version that the write names can never return. So the tool sends the key again under a new number.
  If an application wrote the key in between, `--overwrite` replaces that, as it would had it reached the key a moment later. The other modes keep it.
- **Tests.** `a_restore_does_not_undo_a_return_to_the_old_state_around_a_crash` was expected to fail, and passes. The tests that allowed exit 1 now require exit 0.
