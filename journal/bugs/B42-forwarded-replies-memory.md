# B42: replies to forwarded requests took gigabytes

- **Found by** flooding the any-key port with reads of 4 MB values, and watching the nodes' memory.
- **Showed as** 1.4 to over 3 GiB on an owner with 8 MiB of cache.
- **Cause.** A channel's backlog stopped only the reading of more orders. Those already read all ran, and their replies were queued and charged to nobody.
- **Fix.** A reply is charged from its execution until it has been written to the other node, and jobs wait while there are too many. The forwarder stops reading long answers while its clients are behind.
  [The design](../bytes-in-flight.md) has the rules, options and costs.
- **Test.** `flight::forwarded_replies_wait_for_their_readers` in the serving tests.

## Clients that were still closed

- **Showed as** 7 to 11 of 60 clients being disconnected, each of which read eight different 4 MB values through the any-key port as fast as it could.
- **Cause.** Their replies have several sources, and came out of order. Those that could not be sent yet held back nothing, and filled the buffers.
- **Fix.** Once the buffers are a quarter full, such a reply of 64 KiB or more is dropped, and its read is run again when all before it are answered (`client/overtaking.rs`).
  Later reads of its slot are run again too, or they might show an older value. The connection takes no new request meanwhile.
- **Not chosen.** Stopping a source that is ahead: two nodes could each wait for the other. A narrow first window: a few short replies would widen it.
- **Cost.** At that limit a value may be read twice, and one at a time. Each request with keys leaves a note of 16 bytes until it is answered. Throughput was not measured.
- **Left.** A read cannot be run again once a later write to its slot has been taken, or a later read of it answered. `readers_that_write_are_closed` shows clients closed for the first.
- **Test.** `flight::replies_that_come_before_their_turn_close_no_client`, and those of `overtaking.rs`.
