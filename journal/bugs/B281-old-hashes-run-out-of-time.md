# B281: transactions on large hashes of 9493c1a ran out of time

**Found by** outside testing of the upgrade.

**How it showed.** A transaction of `HMGET`s or `HINCRBY`s on 24 hashes of 100,000 fields took 0.2 s before the upgrade, and exceeded 1 s every time after it.

**Cause.** Any change, and any read of over 16 fields, first rebuilt a flat hash as a collection.

**Fix (T17).** Such a hash stays flat. It is searched where it lies, in one pass for any number of names, and a change copies it once. It is rebuilt when it outgrows a power of two, if that is cheap enough for the request.

Rebuilding in the background or in `migrate` would have ended this bug, but not [B282](B282-old-hashes-outgrow-the-pool.md).

**Test.** `a_hash_of_an_earlier_release_takes_no_more_room_or_time_than_it_did`.

**Cost.** Each change writes such a hash whole, as on 9493c1a, and `HSCAN` gives it in one page.

**Left.** 9493c1a kept an index of a hash that one transaction used often. Now each use searches it, and the 129th change rebuilds it. So a transaction that uses several such hashes thousands of times can still run out of time.
