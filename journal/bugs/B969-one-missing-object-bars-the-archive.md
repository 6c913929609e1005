# B969: one late or lost object bars rewinds, archivers and promotions

- **Status.** Fixed by H37.
- **Found by** outside testing of suspected losses, and a review of how buckets are replicated, at 0.5.0.
- **Shows as** a rewind to a sound second that exits 1, a new archiver that exits 1, and a `status` that lists every second. One of the last commits, or one pack, was missing.
- **Cause.** Everything began at the newest commit, and read the places and indexes up to it.
- **Fix.** The archive ends at its last whole commit. A rewind goes by that, with the cluster's logs or H10 for the rest. A follower waits there. A new archiver calls the later commits void, and reads the logs again from that commit's cursors.
  A copy begins at that commit, and before any gap that has not ended (H48). A promotion ends there, and says what is missing.
- **Cost.** `status` and a new archiver read up to 128 commits, and list their packs. A follower that has read void commits must copy afresh. It first waits until the new archiver has caught up: without that, an attempt to break the fix took a standby back in time. 0.5.0 cannot read across them.
- **What remains.** `status` and an archiver do not look further back. So the seconds from an older loss to the next bases are listed, and refused. A follower waits for a lost object until it is pruned or void, or the standby is given `--overwrite`.
- **Tests.** `an_archive_ends_at_its_last_whole_commit_and_goes_on_from_there`, and `a_lost_commit_costs_only_the_seconds_that_need_it`. For promotions, `a_promotion_ends_before_a_pack_that_has_not_arrived` and `a_copy_that_begins_during_a_gap_has_the_keys_from_before_it`.
