# B79: with 28,000 keys watched in several commands, EXEC was always null

- **Found by** trying the stated limits on 0.3.0.
- **Showed as** 3 tries of 3 with 30,000 keys, watched 100 at a time. Nobody wrote, so a retry loop would never end.
- **Cause.** An owner kept two generations of 14,000 versions, so a watch pushed out its own.
- **Fix.** A generation has 229,000, which is three transactions of the most keys, and the manual states it.
- **Options.** The owner does not hear when a watch ends, since another node may hold it. To keep exactly the open ones would need that message, and a lease for nodes that die.
- **Costs.** Up to 9 MB a thread, if that many keys are watched and not written.
- **Test.** `serving::transactions::watches_of_many_keys_in_many_commands_fail_only_for_a_write`.
