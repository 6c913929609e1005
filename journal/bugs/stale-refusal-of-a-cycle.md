# A passing failure of a cycle was given to clients as a lasting one

- **Found by** the simulator's long set: seed 70003019 at `b754243`, with one memory node's replies delayed while another was declared lost.
- **Showed as** `ERR memory node 2 … has been declared lost` for a partition that had just been taken over, and was being served. Nothing was changed, but libraries do not retry `ERR`.
- **Cause.** A put that has waited too long for a checkpoint is refused with the last cycle's failure, and so is everything queued behind it. That cycle had been writing to the member as it was declared lost.
  The next would have gone elsewhere.
- **Fix.** A member's refusal is passed on only once two cycles in a row have met it. Until then the reply is `TRYAGAIN`.
- **Tests.** With only this change on that commit, the seed passes. `puts_are_told_of_a_refused_member_only_once_two_cycles_have_met_it` checks the rule.
