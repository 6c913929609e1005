# B435: two dead addresses in `--pool` barred members that had been added

**Found by** independent testing of [B210](B210-old-directories-win.md)'s fix. No release had it.

**How it showed.** Two nodes were added and two drained. With every member up, a restarted compute node served no key, if its `--pool` had host names where the pool had addresses, or the drained nodes had once been replaced.

**Cause.** C34 took any silent address that the directory lacked, letter for letter, for a possible copy of any member that `--pool` lacked.

**Fix (C41).** An address is accounted for if it resolves as a recorded one does, or a member had a disk there before, even one that has since left.

**Test.** `members_that_were_added_are_used_beside_silent_addresses_that_the_pool_accounts_for`.

**Cost.** None. Two silent addresses that nothing accounts for, such as unrecorded names that no longer resolve, must still be taken out of `--pool`.
