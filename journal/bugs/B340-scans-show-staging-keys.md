# B340: scans showed the key under which a large collection was being loaded

- **Found by** the project's own tests. It was listed among the known issues.
- **Showed as** a key `tenure:loading:*` in scans, events and backups, for five minutes after a tool was killed.
- **Cause.** It was an ordinary key of database 0.
- **Fix.** It is one of the cluster's own keys (S61), which backups and exports leave out. A flush of database 0 still deletes it.
- **Tests.** `half_a_collection_is_in_no_listing_and_goes_with_a_flush`.
- **Cost.** None. `DBSIZE` still counts it, as it does expired keys, since a partition's count knows no names.
