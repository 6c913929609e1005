# B239: a read is answered in the wrong protocol

- **Found by** outside testing of gateways.
- **Symptom.** A RESP2 read ahead of `HELLO 3` and a write got a RESP3 reply, once its owner froze.
- **Cause.** The reads that a write carries are answered in the write's protocol.
- **Fix.** A write waits for reads of the other protocol, and does not carry them.
- **Test.** `gateway::isolation::pipelines_of_all_commands_are_answered_though_their_owner_freezes`.
- **Cost.** A round trip for such a write.
