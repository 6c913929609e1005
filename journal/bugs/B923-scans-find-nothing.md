# B923 and B924: a scan found no keys, with no error

- **Status.** Both fixed, by a wider S151. They are what [B507](B507-tagged-scan-finds-nothing.md) and [B134](B134-ioredis-forgets-the-lister.md) left.
- **Found by** outside testing of the suspected wrong answers.
- **Showed as** no keys for 10 tags of 48 after one join, with redis-py asking the tag's former node (B923). And as no keys at all for an ioredis with no name, after two restarts (B924).
- **Cause.** A node listed nothing unless it had a reason to think that the client would ask no other. Both reasons were guesses at a library's habits.
- **Fix.** The default is turned round. A node lists everything, unless the pattern has no hash tag and the client has named a library that keeps every node of its map.
  Once 1,024 addresses have been the lister, all nodes list, since any may be one that was forgotten. The other way to an empty map, with no planner, had been closed by [B176](B176-map-names-no-lister.md).
- **Cost.** Such clients get each key from every node that they ask. `SCAN` allows that, and a miss it does not. [B508](B508-scan-repeats-after-restarts.md) and [B542](B542-tagged-scan-repeats.md) stay for the same reason.
- **Tests.** `every_node_lists_for_a_library_that_is_not_known`, `a_scan_for_one_hash_tag_is_whole…` and `an_address_that_was_forgotten_still_lists`. Tests that look for the lister now give a library's name, or they would take any node for it.
