# B130: in a full pool, deletes and reads of expired keys are refused along with other clients' puts

- **Status.** Open. It shows on 0.3.0 too.
- **Found by** reading how a batch fails, and then deleting from a full pool while other clients kept trying to put. No fault is needed.
- **Shows as** `TRYAGAIN timed out waiting for the cleaner to make room` for `DEL`, and for `GET` of a key that has just expired, after 2 s each. Four clients deleted 139 keys in 20 s, and 392 without the puts,
  when none waited 0.1 s. With a memory node down, one delete in five is refused and blames that node, and one took 3.8 s with its retries. Every run showed it, with values of 50 KB; with 1 KB it needed the node down.
- **Promise.** A full pool refuses puts with `OOM`. Reads and deletes go on.
- **Cause.** Tombstones share a batch with puts, and the batch then waits as puts do. `recover_from` in `crates/store/src/commit.rs` parts them only after `Error::Full`. A pool that is being emptied gives
  `NO_ROOM` instead, since each freed segment ends the shortage. So the same batch is tried again, with the newer puts, until `refuse_overdue` refuses all of it.
- **Suggested fix.** When a batch's puts must wait for room, take it back and append its tombstones alone first, except those that are ordered behind a put.
- **Script.** `puts_hold_up_deletes`, also with `--down`.
