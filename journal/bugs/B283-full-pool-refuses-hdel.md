# B283: a full pool refused `HDEL` on hashes of 9493c1a

**Found by** outside testing of collections.

**How it showed.** Every `HDEL` on such a hash of over 4 KiB got `OOM`.

**Cause.** It rebuilt the hash as a collection, which is a put.

**Fix and cost** are those of [B281](B281-old-hashes-run-out-of-time.md). A flat hash that shrinks stays flat, and may use the reserve. It needs room there for all of itself.

**Tests.** That of B281, and `a_request_that_keeps_changing_such_a_hash_maps_it_if_there_is_room`.
