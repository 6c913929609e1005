# B330: a write runs twice after its receipt is damaged

- **Found by** outside reading of the code.
- **Symptom.** By the code, and then in a test: a repeat ran again if its sheet had rotted and its sender's clock was over two minutes fast.
- **Cause.** A damaged sheet set the floor two minutes ahead, and the floor was compared only with the sender's time.
- **Fix.** Until the cluster's time has passed the floor, no repeat runs without a receipt. No front repeats a write that is over a minute old by its own steady clock, as no tool did. That last bound has no test.
- **Test.** In `tenure-store`: `receipts::a_write_whose_receipt_has_rotted_does_not_run_again_however_fast_its_senders_clock_is`.
- **Cost.** A gateway that stood still for a minute gives `UNKNOWN` for writes whose answers were lost.

## The rest: no clock at all

A write could still run twice if no copy of its sheet was readable, its sender's time was over two minutes ahead, and the repeat came when the owner's time had passed the floor.

- **Cause.** The doubt about a damaged sheet ended at a time, and no time separates the writes before the damage from those after it: a write's time is its sender's.
- **Fix.** S160: the doubt never ends. The top bit of the stored floor records it. The present time is no longer read, and the front's bound of a minute on a repeat's age is no longer needed for safety.
- **Not chosen.** A floor of `u64::MAX` is two lines shorter. But an heir drops receipts from below the floor, so every later takeover of that partition would also lose the replies of saved writes.
  Refusing writes from far ahead would stop all forwarding between two machines whose clocks differ so.
- **Test.** In `tenure-store`: `no_time_ends_the_doubt_about_a_damaged_sheet_and_later_receipts_still_count`.
- **Cost.** In that partition, a forwarded write that a dying owner had not saved gets `UNKNOWN` for good, where it would have run at the heir.
  Earlier releases take the bit for a floor in the far future, which is safe.
