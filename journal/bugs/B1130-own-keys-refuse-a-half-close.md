# B1130: a half-closed pipeline was refused for its own writes

- **Found by** outside testing of [the new rule](../giving-up-by-order.md). It is in no release.
- **Showed** with one client that counted on 1,000 keys, 60 times round, and half-closed. The last 27,960 writes got `TRYAGAIN`.
- **Cause.** Two keys that share a bucket displace each other at every write. The search of a bucket's past gave up after 64 entries, and took that for another's write.
- **Fix.** The search merges each key's entries as it meets them, and counts only different keys.
- **Test.** `recent_writes::tests::keys_that_keep_displacing_each_other_raise_no_alarm`.
