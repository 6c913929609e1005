# B246: a listing makes a gateway panic

- **Found by** outside testing of gateways.
- **Symptom.** `TENURE.SCAN` ahead of a script ended the gateway, if their owner froze.
- **Cause.** The listing counted as a read to be escorted. Its outcome became unknown, and it was asked for a key. Writes that wait for their reads had since hidden that.
- **Fix.** Work that has no keys is never escorted, and a doubt about any work needs no key.
- **Test.** `gateway::isolation::pipelines_of_all_commands_are_answered_though_their_owner_freezes`.
- **Cost.** None.
