# B276: a gateway's pause refuses a bulk load

- **Found by** outside testing of gateways.
- **Symptom.** After a pause of 0.2 s, the rest of a load got `TRYAGAIN`.
- **Cause.** A client with 32 MiB unread was taken to have given up, since its hang-up might lie behind that.
- **Fix.** A gateway draws no such conclusion (S44). No socket holds that much, so the client was still sending after the pause.
- **Test.** `gateway::faults::a_bulk_load_goes_on_after_a_pause_of_its_gateway`.
- **Cost.** Behind a proxy that buffers 32 MiB, an abandoned load goes on until its hang-up is seen. The gateway's page already said so.
