# B420: A blocked `XREADGROUP` brought back a deleted consumer

- **Found by** outside testing of blocked clients beside Valkey.
- **Showed:** after `XGROUP DELCONSUMER`, the consumer was listed again at once.
- **Cause:** Any write of the stream makes a waiter try again, and each try created its consumer.
- **Fix:** Later tries are marked by a time-out that nobody could wait for. Such a try changes nothing unless it finds an entry. An owner of 65813d0e ignores the mark.
- **Test:** `a_blocked_consumer_that_is_deleted_comes_back_only_with_an_entry`.
- **Cost:** none.

A waiter is still served when `XGROUP SETID` makes entries new again. Valkey leaves it asleep beside them, and gives it null at its time-out, which S76 forbids.
