# B11: a counted bad copy was forgotten when its partition moved

- **Found by** damaging an image, reading the keys, and restarting the compute nodes in turn.
- **Showed as** `single_copy_bytes` falling from 1,441,792 to 65,536 with nothing repaired, and `repair` leaving the rest.
- **Cause.** A root says how much is bad and on which node, but not where. The heir checked the ends of its copies, found nothing, and cleared the count.
- **Fix.** An inherited count stands until the heir has read all its copies on the nodes that the count may be about.
- **Costs.** While a partition has an unrepaired bad copy, each change of owner reads that node's part of it, in the background.
- **Elsewhere.** The old guard kept a count only if it named one node. It now also keeps one that names several.
- **Test.** `cli::copies::a_bad_copy_stays_counted_when_its_partition_changes_hands`, which fails on 0.3.0.
