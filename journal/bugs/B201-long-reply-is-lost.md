# B201: a pop with a long reply loses its element

- **Found by** outside testing of gateways.
- **Symptom.** When an owner was killed, a pop of 70 KB got `UNKNOWN`, and its element was gone. So did pops of 10 KB by many clients.
- **Cause.** A write was committed without its reply if the sheets had no room for that. Full sheets also forgot the oldest receipts, however young.
- **Fix.** Such a reply goes to the annex, in the same batch (S54). While the sheets are crowded, a sender's writes wait for its own acknowledgements.
  Waiting for room alone would have let a dead gateway stop a partition for two minutes, and refusing long replies in a full pool would have kept its queues from being drained.
  The place is written in a receipt of kind 3, whose text earlier releases ignore, so no format changes.
- **Test.** In `tenure-store`: `receipts::a_reply_of_any_length_is_kept_and_its_write_does_not_run_again`, the two tests after it, and `an_heir_gives_the_space_of_the_annex_back`. The drill `repeats` has long replies too.
- **Cost.** A forwarded write saves its whole reply, even a script that changed nothing. The time that this takes was not measured.
