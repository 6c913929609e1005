# B44: replies that awaited confirmation took gigabytes

- **Found by** pausing the memory nodes for 1.5 s under reads of a cached 1 MB value.
- **Showed as** 1.7 to 2.7 GiB on one node.
- **Cause.** A job gave its room back once it had run, and its connection was charged only when the reply was given. Replies under 256 KiB never had any room.
- **Fix.** Every reply over 1 KiB is charged from its execution on, and the store's outlet holds jobs back while there are too many. Shorter ones are allowed for in their requests' charges.
  [The design](../bytes-in-flight.md) has the rules, options and costs.
- **Test.** `flight::replies_of_every_size_wait_while_the_pool_confirms_none` in the serving tests.
