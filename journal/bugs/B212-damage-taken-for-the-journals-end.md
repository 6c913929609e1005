# B212: damage over a journal's last batches was taken for its end

**Found by** outside testing of disks.

**How it showed.** An idle memory node was stopped, and the last 380 KiB of its journal overwritten. It started with no warning. In a pool of one node all 200 acknowledged writes were gone, and `check` called the pool sound.

**Cause.** Between checkpoints, up to 16 MiB apart, the only evidence that a batch had been synced was the batch after it. One bad stretch took both.

**Fix (D3).** A third file, `mark`, says how far the journal is synced. The commit's thread writes it after the sync and before any answer, and a start refuses a journal that ends before it.
It goes through the page cache, so it outlives any end of the process. Another thread syncs it 100 ms later.

| Option | Why not |
|---|---|
| Store the position in the superblock when idle, and every few seconds | A node has no clean stop, so a kill under load would leave seconds uncovered. Each store is two syncs of the image. |
| Write the mark in the batch's own sync | A power cut could keep the mark and tear the batch, and a sound disk would be refused. |
| Sync the mark before answering | Two syncs in a row for every write, to turn one case of a damaged disk from an old disk into a refused one. |

**What is left.** A power cut, and then damage to just what was synced in the 100 ms before it. For the last batch, the bytes are then those of a write that the cut tore. It makes an old disk:
two copies allow that, and with one it is K6. The empty batch that an idle node adds stays, for the case that the mark is torn.

**Cost.** One `pwrite` of 32 bytes in each commit, a thread, and up to ten more syncs a second. A directory that is copied file by file while its node writes may now be refused. The format's version is unchanged, and earlier releases ignore the file.

**Tests.** `damage_from_any_answered_batch_to_the_end_of_the_journal_is_refused` and `a_journal_that_lacks_its_last_answered_write_is_refused_however_soon_the_node_was_killed`, in `crates/memory`. The second was seen to fail when the start ignored the mark.
