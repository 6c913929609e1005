# B274: A queue of slow commands is taken for an outage, and its whole partition is refused

- **Found by** outside testing of 65813d0e, with a recorded load.
- **Showed.** Behind 180 pipelined `LPOS`, an `LMOVE` of that list and an `LLEN` of its target had the partition's requests refused after 2.1 s. `SCAN` and `FLUSHALL` failed behind slow writes too.
- **Cause.** A running job renewed the patience of its own lines only. A scan gave earlier writes a fixed 2 s.
- **Fix.** S104. Once a tick, progress at the head of a line is passed on to every job that waits for it, through any number of lines. A scan is as patient as the writes that it awaits.
  Ageing a job only while it is first was rejected: waits for the pool would add up along a line, beyond the 5 s.
- **Test.** `requests_that_wait_behind_those_that_wait_behind_slow_ones_are_not_refused`.
- **Cost.** While a partition has a job that has stood in line for two ticks, its waiting jobs are sorted once a tick.
