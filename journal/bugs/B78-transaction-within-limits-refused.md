# B78: a transaction within the stated limits was refused

- **Found by** trying the stated limits on 0.3.0.
- **Showed as** "limited to 16 MiB and 65536 keys" for 65,000 `SET`s in 8.4 MiB, and for 15,000 in 14.8 MiB, every time.
- **Cause.** The limit counted an unstated 128 bytes for each key or command.
- **Fix.** It counts the requests' bytes. The 128 are still charged to the connection's memory. They had also bounded commands with no key, at about 118,000, so those now have a stated limit of 131,072.
- **Costs.** An open transaction can be charged 40 MiB.
- **Nearby.** `EXEC x` left its transaction open and doomed. It now discards it and its watches, with Valkey's error.
- **Tests.** In `serving::transactions`: `a_transaction_may_reach_its_limits_and_not_pass_them` and `an_exec_with_arguments_discards_the_transaction`.
