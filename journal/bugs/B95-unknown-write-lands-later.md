# B95: a write that "will not be later" was applied later

- **Found by** a black-box test that reset the link between two compute nodes while the owner was saving a forwarded write.
- **Showed as** `UNKNOWN`, then a read or a `FLUSHALL` that found no key, and then the key.
- **Cause.** The `UNKNOWN` waits for [a read of the key](../given-up-writes.md). That read had a session of its own, and a read may precede other sessions' pending writes. So it shut out a write that had not been executed, but did not wait for one that had.
- **Fix.** The read is asked in the write's session (`routing/doubts.rs`).
- **Cost.** One read for each connection and partition in doubt, not for each partition. The answer waits for the write's batch, or says that the write may yet land.
- **Elsewhere.** A `GET` of a hot key is asked in a session that connections share. A connection with a write that may yet land now keeps to its own.
- **Test.** `serving::given_up::a_write_that_is_said_to_have_ended_is_not_still_being_saved`.
