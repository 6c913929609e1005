# B224: `TIME` had only milliseconds

- **Found by** outside testing of what the code assumes of Valkey.
- **Showed as** a sliding-window limiter of 100 that admitted over 1,200.
- **Cause.** All scripts of one millisecond saw the same time, and so overwrote one member.
- **Fix.** S73: the monotonic clock fills in the microseconds, and each reading exceeds the worker's last.
  At first nothing was stored, and a leave took `TIME` back by the 0.9 s that the leaver's clock was ahead. S123: each reading is now saved under a hidden key before it is told, and the next owner goes on from it.
- **Rejected.** Saving a bound a second ahead would spare most writes, but every move would then make `TIME` leap.
- **Tests.** The drills `careless-clients` and `earlier-heir`, which fail with S73 and S123 sabotaged; `readings_rise_unless_the_time_is_set_far_back`; and `time_steps_back`.
- **Cost.** A script or transaction that reads `TIME` waits for a batch, even if it writes nothing. One client's loop of such scripts made 5,257 calls in 4 s, against 36,906, on a busy machine. An heir that is behind makes such scripts wait until it has caught up.
- **Left.** An heir that is over a second behind steps back, as one worker does if the time is set so far back (`time_steps_back --far`). That takes a wrong clock that cannot be outvoted.
  The heir cannot tell which of the two times is right. If it kept to the later, one reading by a clock that was a year ahead would stop `TIME` for a year, and make every deadline that scripts derive from it a year late. If it refused, those scripts would fail for as long.
  An owner of 65813d0e saves no readings.
