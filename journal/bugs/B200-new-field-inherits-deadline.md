# B200: a new field took the deadline of a hash whose fields had all expired

**Found by** outside testing of collections.

**How it showed.** `HSET h old v`, `EXPIRE h 4`, `HPEXPIRE h 100 FIELDS 1 old`, and a second later `HSET h new w`. The new field went at the old key's deadline, unless a read had come between.

**Cause.** The store judged a key by its record's deadline, and a hash judged itself by its fields. They agreed only if the key had no deadline.

**Fix (S48).** `Lifetime::of` gives a value's end from its record and its head. The store, scans, the search for expired keys and `TENURE.LOAD` all use it.

The first fix gave the record the earlier deadline, and kept the key's own in the head. It was withdrawn. It left hashes that were already stored as they were, and 65813d0e would have read the longer head as damaged, in a rolling upgrade.
This one changes no stored byte.

**Test.** The drill `unread-fields` asks seven commands about a deleted hash and an expired one. It fails with `S48` sabotaged, which is the old rule.

**Cost.** A scan reads the head of each large or expiring hash whose key has a deadline. Not timed.
