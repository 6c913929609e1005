# B42: replies to forwarded requests took gigabytes

- **Found by** flooding the any-key port with reads of 4 MB values, and watching the nodes' memory.
- **Showed as** 1.4 to over 3 GiB on an owner with 8 MiB of cache.
- **Cause.** A channel's backlog stopped only the reading of more orders. Those already read all ran, and their replies were queued and charged to nobody.
- **Fix.** A reply is charged from its execution until it has been written to the other node, and jobs wait while there are too many. The forwarder stops reading long answers while its clients are behind.
  [The design](../bytes-in-flight.md) has the rules, options and costs.
- **Test.** `flight::forwarded_replies_wait_for_their_readers` in the serving tests.
