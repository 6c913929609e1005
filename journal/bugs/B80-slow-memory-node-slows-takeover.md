# B80: a memory node that is slightly slow made a takeover last over 5 s

- **Found by** reading the rules of takeover against their code, and then killing owners on 0.3.0.
- **Showed as** waits of 7.5 to 7.7 s in 6 kills of 6, with one node of three at `--delay 30ms`, after an `MSET` of 16 MB. At 100 ms the node was avoided, and the wait was under 0.1 s.
- **Cause.** The heir walked both copies of the open run, a round trip a segment, and stopped waiting for one only if its node lagged, which takes 60 ms.
- **Fix.** The walks share the segments that they have found closed, and the slower reads up to 256 of those footers at once. A footer counts only if it is valid, and the
  copy's own links lead to it. Anything else is read again in order, since a segment that was read before its predecessor may have been filled since.
- **Options.** A lower threshold for lagging would move the problem, and cut runs for nothing.
- **Afterwards** the six kills waited 0.08 to 0.35 s.
- **What is left.** If every copy in reach is slow, the chain still costs a round trip a segment. Only a change of format would help. A run that has been ended is read from
  either copy, at up to 15 ms a segment.
- **Test.** `audit::slow_takeovers::a_copy_that_is_too_slow_to_walk_and_too_quick_to_avoid_delays_no_heir`, whose key waits 12.7 s on 0.3.0.
