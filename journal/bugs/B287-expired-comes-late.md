# B287: `expired` can come five lifetimes late

- **Found by** outside testing of messages. Among keys that lived for 1 s, 10 s and an hour, the second's event was 32 s late.
- **Cause.** To save reads, a segment was read again only after 16 more deadlines, or five times the wait for the nearest.
- **Fix.** S90: a segment's stored time is its next deadline. Putting the read off is only noted in memory, and does not count while anybody awaits expiries.
  Choosing the time at each read would have left a later subscriber with the long waits.
- **Tests.** The simulator's drill `expiries`, and `a_late_observer_hears_of_a_key_before_one_that_lives_longer` in `store`.
- **Cost.** With such a subscriber, a segment with scattered deadlines is read up to once a second, at the search's usual pace of 200 meagre reads a second. After a move, each read that had been put off is made once.
- **Left.** A time that 65813d0e has stored stays until its segment is next read.

The drill was wrong at first. It timed an event although clocks were up to 2 s off, and two machines that differ lengthen every lifetime by design: by 3.5 s in seed 367. It now has right clocks, as the other drills of deadlines do.
