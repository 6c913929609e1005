# B358: after `accept-loss`, a hash's fields had other fields' values

- **Found by** outside testing of the operator's tools.
- **Showed as** 2 to 5 hashes of about 40 that were as they had never been, while `check` passed.
- **Cause.** A lost run leaves a hole in the log, and later runs are still read. A later head named a page whose number had been used again in the hole, and found that number's earlier record. The structure was sound.
- **Fix.** A collection that has records on both sides of a hole vanishes whole (S82). Ending the log at the hole would cost every later write of the partition, and a checksum for each page needs a new format.
- **Tests.** `a_collection_is_not_put_together_from_both_sides_of_a_hole`.
- **Cost.** Such a collection vanishes even if the hole had nothing of it, which nobody can know.
