# K27: wrong cluster secrets were not slowed, and `SLOWLOG` could show a password

- **Found by** reading the design; and by sending `CONFIG SET requirepass` to a node that logs everything.
- **Cause.** Only client passwords had a penalty. And only `AUTH` and `HELLO` were left out of the slow log.
- **Fix.** Both kinds of node charge a wrong secret to its address, with the same code as for passwords. A server command that fails is logged by name alone.
- **Costs.** While a process with a wrong secret keeps trying, others on its machine wait up to a second to connect.
- **Tests.** `cli::security::wrong_secrets_are_slowed_to_twenty_a_second` and `serving::inspection::the_slow_log_shortens_requests_and_shows_no_password`, which fail on 0.3.0.
