# B224: `TIME` had only milliseconds

- **Found by** outside testing of what the code assumes of Valkey.
- **Showed as** a sliding-window limiter of 100 that admitted over 1,200.
- **Cause.** All scripts of one millisecond saw the same time, and so overwrote one member.
- **Fix.** S73: the monotonic clock fills in the microseconds, and each reading exceeds the worker's last.
  Nothing is stored, so a new owner's readings rise only if its time is behind the old one's by less than the change took. Otherwise `TIME` steps back by the difference, and a repeat takes the same microsecond by chance.
- **Test.** The drill `careless-clients`, which fails with S73 sabotaged, and `readings_rise_unless_the_time_is_set_far_back`.
- **Cost.** One more reading of the clock for each `TIME`.
