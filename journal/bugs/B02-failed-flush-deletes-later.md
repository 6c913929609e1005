# B2: a FLUSHALL that had failed deleted later writes

- **Found by** a black-box test that stalled the link between two compute nodes.
- **Showed as** 256 to 1,792 of 6,000 acknowledged keys gone.
- **Cause.** The flush gave up on its forwarded deletes, and their owner ran them when the link delivered them. It also dropped its other tasks at the first error, with deletes under way.
- **Fix.** [The owner refuses the writes of a channel that was given up](../given-up-writes.md). A flush waits for every delete that it began, and begins no more after a failure, or once its client has hung up.
- **Cost.** A new peer protocol, and now and then a round trip more for a forwarded write.
- **Elsewhere.** Relays and the any-key port had the same hole, for a client that reconnected. They use the same channels.
- **Tests.** `serving::given_up`: `a_flush_that_has_failed_deletes_nothing_that_is_written_afterwards` and `a_forwarded_write_of_unknown_outcome_does_not_land_after_a_later_one`. A partition that comes back has only the unit test in `channel/fence.rs`.
- **A wrong guess** was that it is enough for a new channel to end the old.
