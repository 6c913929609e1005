# B440: the standing order never acted beside a dead machine of two members

- **Found by** independent testing of the tools, as a case of B249 that its fix had missed.
- **Showed as** `TRYAGAIN` for most or all keys, after a power cut that such a machine, or a zone, did not survive.
- **Cause.** Live bytes were counted without the member that was to be given up, but through the other dead one.
- **Fix.** They are counted without every member that takes no write.
- **Test.** `a_pool_serves_after_a_power_cut_that_a_machine_of_two_members_did_not_survive`.
- **Cost.** None.
