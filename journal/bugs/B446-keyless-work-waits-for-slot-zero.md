# B446: through a gateway, work without keys waited for the owner of slot 0

- **Found by** outside testing of gateways.
- **Showed as** a `PUBLISH` to a healthy channel that took 276 ms inside `MULTI`, and 1 ms outside, while that owner was frozen.
- **Cause.** A front with no slots sent all such work to slot 0.
- **Fix.** S115: a transaction goes to its first message's slot, and a script to a partition that is not known to be in trouble.
- **Test.** `gateway::outages::work_without_keys_does_not_need_the_first_slot`.
- **Cost.** None known. A script must run somewhere, so one that is sent before its node's failure is known still waits for the heir.
