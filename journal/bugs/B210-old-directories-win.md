# B210: compute nodes left the disks in `--pool` for older ones

**Found by** outside testing of disks.

**How it showed.** A pool was copied to new hosts and served there, with no `move-memory`. When the old machines rebooted, new compute nodes served the old values of all 1,000 keys.

**Cause.** Each member was judged alone, and the directory's address won. [B195](B195-a-plain-copy-damages-its-original.md)'s fix stopped a process that had found two copies. One that started while only one copy had answered, or none, still took the originals for the rest.

**Fix (C34).** An address in `--pool` at which no member has answered counts as a possible copy. So the order in which disks start chooses nothing. `status` warns of a member that it reaches only at an unrecorded address.

**Cost.** With two dead addresses in `--pool`, and two members that it lacks, those members are not used until it is corrected. Addresses of drained, lost or replaced nodes do not count.

**The rest (C41).** That exception was also a gap: any silent address passed for a replaced member's. Its entry now records where it has been, in the padding of its address, which earlier releases ignore.

**Members that an earlier release replaced.** No disk says where they were, so each passed for any silent address. They now account for none.
The cost: after two such replacements at new addresses, `--pool` must be corrected before the upgrade. `originals_pass_for_silent_copies --old` showed the old values.

**Proxies.** Where `--pool` reached some member through a proxy, a replaced member accounted for any silent address ([B411](B411-names-of-replaced-members.md)). `originals_pass_for_silent_copies` showed the old values.
A dead proxy of a replaced disk and a silent copy of its successor give a worker the same bytes, so it must refuse both or neither. Refusing both was tried once and undone, because two tests of the audit then stopped keys.
Those restarted compute nodes with a `--pool` that lacked the replacement, against the manual. They now name it, and the exception is deleted.
The cost: with two dead proxies in `--pool`, and two members that it lacks, a compute node that starts does not use those members.

**Tests.** `a_silent_address_is_taken_for_a_replaced_members_only_if_that_had_it` and `a_worker_takes_no_originals_for_the_copies_in_its_list_that_have_yet_to_start`.
