# B967: after a burst, a slow link stops the archive, or a follower, for good

- **Status.** Fixed by H50. It is as old as the archive.
- **Found by** outside testing of the archive, and by a review of the code against its outside sources.
- **Shows as** a failed round every 30 s, for ever.
- **Cause.** The library gives a whole request 30 s. Many packs shared the link, so none ended in time, and all were begun again.
- **Fix.** `bucket/link.rs` allows 64 requests and 64 MiB of writes at once. A read ends only after 30 s without a byte, and goes on from what has arrived. A reply that is cut short is asked for again.
  The library does not show how much of a write has gone, so a large one that runs out of time doubles the limit for all, and a quick one halves it again.
- **Cost.** `AWS_TIMEOUT` and its like are ignored. After a long outage, a write that is swallowed can wait for up to 32 minutes.
- **Tests.** Those of `bucket/tests.rs`.
