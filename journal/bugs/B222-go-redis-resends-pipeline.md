# B222: go-redis sends a whole pipeline again behind a refusal

- **Found by** outside testing of gateways.
- **Symptom.** After an outage of 3 s, a pipeline's later writes applied twice.
- **Cause.** go-redis repeats a pipeline whose first reply is `TRYAGAIN`, whatever the other replies are.
- **Fix.** If a write may follow, go-redis is told `ERR TRYAGAIN`, which it reports. Refusing the rest would not do: those of healthy slots have run by then.
- **Test.** `gateway::refusals::no_refusal_asks_for_a_saved_write_to_be_sent_again`.
- **Cost.** Its programs see that error where the library used to retry. Since [B442](B442-redis-rs-resends-pipeline.md), go-redis 9 is recognised without its name. An earlier one still gets `TRYAGAIN`: changing it for all would end every other library's retries.
