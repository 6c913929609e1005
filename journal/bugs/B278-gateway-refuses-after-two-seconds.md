# B278: a gateway refuses after 2.1 s

- **Found by** outside testing with a recorded load.
- **Symptom.** An outage of the pool of 2.6 s gave `TRYAGAIN`.
- **Cause.** The gateway passed on the owner's refusal, which comes after 2 s.
- **Fix.** It tries again if the request is under 2.75 s old, which leaves time for an answer within 5 s. A repeat is not tried again, since only an owner's refusal shows that it has not run.
- **Test.** `gateway::faults::a_request_is_not_refused_as_soon_as_its_owner_has_given_up_on_the_pool`.
- **Cost.** In a longer outage, the refusal comes after about 4.2 s.
