# The audit's checker kept a lock that was set past its deadline

- **Found by** one failure of `a_key_that_has_expired_does_not_return_when_every_clock_goes_back`. The record showed no fault of the product.
- **Steps in that record.** With every clock far ahead, a lock was set with a deadline that had passed, and so was deleted. The clocks went back. The next request for it was a transaction that took the lock with an earlier deadline, and read it.
- **Cause.** The model expired a lock only at the start of the next command, and gave the transaction one time. No one time has the first lock expired and the second alive.
- **Fix.** A request also expires the lock by its own time when it ends. That adds no choice of time.
- **Test.** `a_lock_can_be_gone_before_a_shorter_one_only_if_it_can_have_been_past_its_deadline_when_set`.
