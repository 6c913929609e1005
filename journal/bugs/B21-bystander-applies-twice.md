# B21: a healthy node closed a connection when another failed (K10, K23)

- **Found by** black-box tests with ioredis, and with a pipeline of reads behind one write.
- **Showed as** 20 of 20 `INCR`s of healthy keys applied twice.
- **Cause.** A close was the only way to tell of an unknown outcome, and it makes libraries send everything unanswered again.
- **Fix.** That request gets `UNKNOWN`, [once it cannot land](../given-up-writes.md), and all others get their answers.
- **Cost.** Applications see an error that libraries used to hide by sending the write again. The reply waits for the takeover.
- **Elsewhere.** An append in doubt is told the same way. A read is asked again, unless a write in doubt is behind it, which it might see: then it gets `UNKNOWN` too. K10 remains only for the failure of a client's own node, where no server has a say.
- **Tests.** `serving::given_up::when_another_node_dies_a_connection_stays_and_gets_every_answer_that_is_known`. The audit's `other_owners_keys_meet_no_error_when_a_node_dies_or_freezes` no longer excuses the neighbours of a write in doubt.
- **A wrong guess** was that every read can be sent again.
