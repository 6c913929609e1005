# B229: a message passes a refused write

- **Found by** outside testing of messages.
- **Symptom.** A subscriber heard of a write that had got `TRYAGAIN`.
- **Cause.** A `PUBLISH` waited for earlier answers, whatever they were. Its own refusal barred nothing either.
- **Fix.** It is refused behind a write of any slot that got `TRYAGAIN`, and its refusal bars what follows it. It still passes `MOVED`, as in Valkey: cluster clients route messages apart from writes.
- **Test.** `gateway::refusals::no_command_that_is_refused_changes_anything_or_is_passed`.
- **Cost.** A direct connection that has been refused a write publishes no more, and is closed when it tries.
