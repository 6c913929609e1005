# B542: a scan of every node for one hash tag repeats its keys

- **Status.** Open. It is the cost of [B507](B507-tagged-scan-finds-nothing.md)'s fix: 513b6629 gave each key once.
- **Shows as** 20 keys for 10 from redis-py's `scan_iter`, for 9 tags of 12, on three nodes that never restarted. A client with no name that sends `KEYS` to each node gets 30.
- **Cause.** The slot's owner cannot tell whether its client will also ask the lister. So, as in [B508](B508-scan-repeats-after-restarts.md), some scans repeat keys, or others miss them.
- **Script.** `tagged_scan_repeats`.
