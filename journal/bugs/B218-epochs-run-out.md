# B218: the 766th `accept-loss` left a pool that could never be served

**Found by** outside testing of disks, by running the command in a loop.

**Cause.** A lost disk may have seen epochs that nothing else records, so each loss puts them at 2^23 times the member's incarnation. From the 510th on, leaps of 2^16 used up the rest of 32 bits, and the sum wrapped. By then the disk had been marked as refused.

**Fix.** `accept-loss` refuses, before it changes anything, a member whose incarnation has reached 500. That leaves room for over 1,000 interrupted runs. A leap never takes the last 2^24 epochs, which owners need.

Wider epochs would change every seat, root and segment header, for a limit that only a loop reaches. Shorter leaps would weaken the rule that they serve.

**Cost.** A pool at that limit has to be restored from a backup after its next real loss.

**Test.** `a_loss_beyond_the_limit_is_refused_and_the_member_stays_in_service`.
