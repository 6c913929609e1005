# B210: compute nodes left the disks in `--pool` for older ones

**Found by** outside testing of disks.

**How it showed.** A pool was copied to new hosts and served there, with no `move-memory`. When the old machines rebooted, new compute nodes served the old values of all 1,000 keys.

**Cause.** Each member was judged alone, and the directory's address won. [B195](B195-a-plain-copy-damages-its-original.md)'s fix stopped a process that had found two copies. One that started while only one copy had answered, or none, still took the originals for the rest.

**Fix (C34).** An address in `--pool` at which no member has answered counts as a possible copy. So the order in which disks start chooses nothing. `status` warns of a member that it reaches only at an unrecorded address.

**Cost.** With two dead addresses in `--pool`, and two members that it lacks, those members are not used until it is corrected. Addresses of drained, lost or replaced nodes do not count.

**The rest (C41).** That exception was also a gap: any silent address passed for a replaced member's. Its entry now records where it has been, in the padding of its address, which earlier releases ignore.

**What is left.** If an earlier release replaced the member, or last wrote its entry, no disk says where it was. An outdated `--pool`, which that release allowed, is then the same as one that names two silent copies.

**Tests.** `a_silent_address_is_taken_for_a_replaced_members_only_if_that_had_it` and `a_worker_takes_no_originals_for_the_copies_in_its_list_that_have_yet_to_start`.
