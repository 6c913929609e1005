# B296: `export --follow` failed if its first copy outlasted Valkey's `timeout`

- **Found by** outside testing of the tools.
- **Showed as** exit 1, with `closed the connection`.
- **Cause.** A numbered database's connection lay idle during the first copy, and any lost connection ended an export.
- **Fix.** Before each batch an export tries its connections with `PING`, and replaces those that are closed. No write is unanswered then.
- **Tests.** `an_export_goes_on_when_valkey_has_closed_its_idle_connections`.
- **Cost.** A round trip for each batch.
