# B252: the order kept a hung disk, and gave up its sound partner

**Found by** outside testing of disks and repair.

**How it showed.** Over 40% of writes failed, although one hung disk was the only fault left.

**Cause.** The order probed with reads, which a node answers from memory.

**Fix.** It keeps one write outstanding on each member, and counts the time since one was last taken (C30). So a disk that is only slow is not absent. When it judges a member, all others that take no write count as lost. Summoning or formatting a disk that hangs ends after 10 s.

**Tests.** The recipe `standing-order` (`C30`).

**Cost.** Under a standing order each member takes one more sync a second.
