# B794: `keyspace_misses` counts reads that no client sent

**Open.** Found by [the second run at full size](../second-run-at-full-size.md).

**How it shows.** The load sent only `SET`s, and the nodes counted 27,766 misses and 5,056 hits. In an outage in which every key existed they counted 10,323 misses, beside 77 million hits. The check would have reported any client's miss.

**Cause,** by the code. A front makes sure that earlier writes have ended by sending their owner an `EXISTS` (`probe` in `routing/ask.rs`). The owner counts it as it would a client's.
