# B31: `bench` sent the password in the clear

- **Found by** recording, through a relay, what each tool sends to a TLS port when `--tls-ca` is left out.
- **Cause.** Backup, restore and import had learnt to send `PING` first. The two other clients had not: the one of `bench`, `status` and `top`, and the load generator's.
- **Fix.** Both wait for the answer to a `PING`, and stop if it says that TLS is required. It costs a round trip for each connection.
- **Elsewhere.** The audit's client is for tests, and has no TLS.
- **Test.** `cli::addresses::a_tool_sends_no_password_to_a_port_that_requires_tls`, now for `bench` too, which fails on 0.3.0.
