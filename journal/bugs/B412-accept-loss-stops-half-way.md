# B412: `accept-loss` of two members at new addresses stopped half way

**Found by** an attempt to break [B195](B195-a-plain-copy-damages-its-original.md)'s fix. No release had it.

**How it showed.** The first member was on a copy of its directory, and the second empty. The command accepted the first, and then refused it as a possible copy.

**Cause.** Each round exempted from C43 only the members that were still to do. With two copies, an old disk's address is not recorded by its round.

**Fix.** Every round exempts every member that the command has an address for. The manual now says to record such a copy with `move-memory`, which was always needed.

**Test.** The guard `two_losses_at_new_addresses`.

**Cost.** None.
