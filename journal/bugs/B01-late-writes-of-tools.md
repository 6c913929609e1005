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

## What is left

With `--overwrite`, a write whose reply was lost is repeated, even if it had applied and an application has since written the key. `a_restore_that_overwrites_and_lost_its_replies_does_not_undo_what_came_after` shows it, and is expected to fail.
The restore might as well have reached that key later, so only an application that had already read the restored value can tell. These were worked out, and none was built:

| Option | Why not |
|---|---|
| Never repeat, and exit 1 | Every crash of an owner would fail the restore. |
| The owner remembers which versions its loads used | It dies with the owner, and a batch that is lost in a cut would be reported as applied. |
| Put a digest of the old value in the version, and repeat only if that still stands | Every old value must be read, so a damaged one could not be overwritten. It misses an application that deletes a key which was absent before. |
| Write a marker key with each load | It is exact, but users would see the markers, and a stopped restore would leave them. |
