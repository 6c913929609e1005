# B310: two renamings at once both reported success

**Found by** an outside reading of the journal.

**How it showed.** Each command told its operator to give every node its own name, and only the greater name was kept.

**Cause.** Names were merged by their maximum, and nobody looked at whose had won.

**Fix (C35).** A CAS on the first member's superblock decides. The other command fails, names the winner, and has changed nothing.

**Cost.** One more read of each superblock.

**Test.** `of_two_renamings_at_once_only_the_one_that_takes_effect_succeeds`.
