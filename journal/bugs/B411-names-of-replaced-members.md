# B411: after two replacements, a `--pool` of host names served no key

**Found by** an attempt to break [B210](B210-old-directories-win.md)'s fix. No release had it.

**How it showed.** The pool had addresses and `--pool` had names. Two members were replaced elsewhere, and a restarted compute node took the two dead names for copies.

**Cause.** A member's former addresses (C41) were compared letter for letter.

**Fix.** An address is recorded, and looked for, both as it is spelt and as it resolves.

**Test.** `replaced_members_are_used_however_their_former_addresses_are_spelt`.

**Cost.** Two dead names that the pool never recorded, and that no longer resolve, must be taken out of `--pool`. Nothing tells them from copies.

**Proxies too.** Two tests of the audit then failed in the same way, since no spelling matches a proxy's address. Where `--pool` is proven to reach some member by another way, any replaced member now explains one silent address. That left B210 open there, and has since been deleted.
At first a host name counted as such a way, which independent testing found. Resolved addresses are compared now; only the finder's script has shown that.
