# B330: a write runs twice after its receipt is damaged

- **Found by** outside reading of the code.
- **Symptom.** By the code, and then in a test: a repeat ran again if its sheet had rotted and its sender's clock was over two minutes fast.
- **Cause.** A damaged sheet set the floor two minutes ahead, and the floor was compared only with the sender's time.
- **Fix.** Until the cluster's time has passed the floor, no repeat runs without a receipt. No front repeats a write that is over a minute old by its own steady clock, as no tool did. That last bound has no test.
- **Test.** In `tenure-store`: `receipts::a_write_whose_receipt_has_rotted_does_not_run_again_however_fast_its_senders_clock_is`.
- **Cost.** A gateway that stood still for a minute gives `UNKNOWN` for writes whose answers were lost.
- **Left.** By the code, a write can still run twice if three things meet: no copy of its sheet is readable, its sender's time is over two minutes ahead of the owner's, and the repeat arrives when the owner's time has passed the floor.
  The last takes a delay of two minutes after the front has checked the write's age, or a further owner whose time is as far ahead. A front skips that check while a gateway's lane has other requests in flight. No script shows it.
  Refusing writes from so far ahead would close it, but would stop all forwarded writes between two machines whose clocks differ so.
