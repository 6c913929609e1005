# B130: in a full pool, deletes and reads of expired keys are refused along with other clients' puts

- **Status.** Fixed. It shows on 0.3.0 too.
- **Found by** reading how a batch fails, and then deleting from a full pool while other clients kept trying to put. No fault is needed.
- **Showed as** `TRYAGAIN timed out waiting for the cleaner to make room` for `DEL`, and for `GET` of a key that has just expired, after 2 s each. With a memory node down, one delete in five was refused and blamed that node.
- **Promise.** A full pool refuses puts with `OOM`. Reads and deletes go on.
- **Causes.** Tombstones shared a batch with puts, or queued behind them for a place in one, and were parted from them only after `Error::Full`. A pool that is being emptied gives `NO_ROOM` instead,
  since each freed segment ends the shortage. And when the oldest put was overdue, every unsent job of the partition was refused with it, however young.
- **Fix** (`crates/store/src/shortage.rs`). For 2 s after a worker's puts have waited for room, puts and tombstones take turns. While a batch of puts is in flight, further puts stand in their keys' lines, so the next batch has only
  tombstones. Overdue puts are refused at the end of such a turn, when it is known which jobs are puts. Other jobs get 3 s in place of 2.
- **Order.** Nothing passes a put on its own key, whatever its session: a client may have given up on that put, and deleted the key over a new connection. A refused put takes along its session's later jobs on its keys,
  and other sessions' writes to them.
- **Test.** `shortage::deletes_and_expired_reads_pass_puts_that_wait_for_room_except_on_their_keys` in the store's tests. It also checks that nothing passes a refused put. The simulator's `brimful` reaches the new refusal in a third of its seeds.
- **Costs,** only in a shortage. A put may be executed twice. A read of a key whose put is barred waits for the batch in flight, up to 1 s. A delete still waits for that batch, and at the start of a shortage for two.

## What was weighed, and not built

| Option | Why not |
|---|---|
| Puts stop waiting as soon as a delete comes | A large put gathers its segments one by one and gives them up when it stops. Steady expiry would starve it. |
| A shorter wait for each batch of puts | Its deadline also decides when it goes to far nodes, and when values leave a node that is away. |
| Split the failed batch by key, and append its tombstones | It misses the deletes that have not found a place in a batch, which are most. |

A first test had one partition and did not show the bug: with its deletes held up nothing was freed, so the pool was called full. It takes another partition's cleaning to keep the shortage from ending that way.

The first fix ended the refusals, and left waits of 2 to 3 s. After a failed batch it lifted the bar as soon as the first undone job was a put, before the deletes behind that had run again. With that mended, the longest wait in
`puts_hold_up_deletes` is 1.0 s. The script stays, since only it has a memory node down (`--down`).
