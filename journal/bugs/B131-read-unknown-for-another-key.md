# B131: a read got `UNKNOWN` because of a write to another slot

- **Status.** Fixed.
- **Found by** `loads.sweeps`, five times, as reads in doubt with no write in doubt for their key. Those runs were not repeated, so that this was their cause is from the code.
- **Showed as** `UNKNOWN` for the `GET` of `SET a`, `GET a`, `SET b`, when the pool stalled for seconds. No library retries that.
- **Cause.** A read whose answer is lost cannot be sent again if it would see a later write of its connection. `can_be_read_again` counted any later write, of any slot, and whether or not it had run.
- **Fix.** Such a read waits until its lane is empty. It is then in doubt only if a later write to its slot has run, or may have (`client/overtaking.rs`).
- **Elsewhere.** A channel that broke had a rule of its own, which looked only at unanswered writes. A read that a later write had overtaken was sent again. That is from the code, and both now use the one rule.
- **Limit.** The rule goes by slot, so a write to another key with the same tag counts.
- **Test.** `forwarding::a_read_is_in_doubt_only_for_a_later_write_of_its_own_slot`.
