# B415: An expiry has no event if the job that found it was given up

- **Found by** an assertion of S89, in the simulator's long outages.
- **Cause.** B232's fix took an expired key's name from its job. A job that has waited too long gets `UNKNOWN` and is gone, though its batch may yet be saved.
- **Fix.** The batch keeps the names.
- **Test.** `an_expiry_is_told_though_the_job_that_found_it_was_given_up`, in `store`.
- **Cost.** A copy of each expired key's name.
- **Left.** By the code, such a job's own events are dropped too, as in 65813d0e, and no subscriber is disconnected for it.
