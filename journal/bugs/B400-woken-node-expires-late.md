# B400: a node whose clocks stood still served keys a little past their deadlines

- **Found by** `an_owner_whose_clocks_stop_gives_no_old_value` with one copy, once, on a heavily overloaded machine.
- **Showed as** locks that the woken node returned 20 to 30 ms after their deadlines.
- **Cause.** A node whose own clock is behind takes the earliest time that the others' readings allow. That loses 2% of their age, which is up to a second, besides the time that they took. The reading that confirmed a request only looked for a pause.
- **Fix.** S111: such a node confirms by a new vote, whose readings are all later than the request's arrival.
- **Test.** The drill `stopped-clock`, which fails with S111 sabotaged.
- **Cost.** That node reads three clocks for a confirmation, not one. A write that sets a lifetime is still confirmed afterwards, and to within 100 ms.
