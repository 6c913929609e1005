# B45: few `--hash-bits` aborted every compute node, and each new one

- **Found by** reading the index's code, and by running pools with random `init` settings.
- **Showed as** the panic "a record fits an empty segment" in the owner, in its heir, and in every later node.
- **Cause.** A page held all the entries of one hash, however many, and had to fit a segment.
- **Fix.** A hash that outgrows a page now takes several, each of which begins with it. A lookup there reads the records' heads a page at a time. Two searches that were quadratic in the keys of one hash now use a table.
  `init` also refuses so few bits that one hash could stand for over 16 MiB, since a lookup may read all of that.
- **Options.** Refusing the setting alone leaves existing pools dead. Refusing puts needs a count for each hash, and does not open a pool whose log is already too long. Rehashing changes the format.
- **Costs.** One more comparison in a lookup. No stored byte changes in a pool whose hashes each have under a twelfth of a segment's bytes in entries (2,700 at 32 KiB).
- **Tests.** `collisions::a_pool_with_one_hash_bit_keeps_every_key` in the store's tests, which panics as above without the fix; `page::tests::a_hash_that_outgrows_a_page_begins_each_of_its_pages`;
  and `init::hash_bits_that_would_make_each_lookup_read_much_of_the_pool_are_refused`.
