# B341: in a numbered database, a gateway did not wait for a proxy's hang-up

- **Found by** an outside reading of the code, as a lead.
- **Showed as** an abandoned `SET` that overwrote a later one, when its hang-up came 1 ms behind it.
- **Cause.** The gateway looked for later writes in the slot of the plain name, and not in the database's.
- **Fix.** The call is put in its database first, which S61 lets happen only once.
- **Tests.** `at_a_gateway_a_late_write_in_a_numbered_database_waits_for_its_hang_up`.
- **Cost.** A numbered database is one slot. So nearly every write there that follows a silence now waits for a hang-up, if others write too.
