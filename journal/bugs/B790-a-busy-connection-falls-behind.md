# B790: where reads are slow, a busy connection falls behind while its node has time to spare

**Open.** Found by [the second run at full size](../second-run-at-full-size.md). No answer was wrong.

**How it shows.** With no fault, 1,872 requests had no answer in 10 s, while the median node's threads were 45% busy. Each of the 96 generators sent 1,900 requests a second down one of its connections, and about 900 down one or two more.

| Connections with a mean wait over 1 s | Of those with 600 requests a second or more | Of the others |
|---|---|---|
| At the quiet peak | 18 of 282 | 5 of 17,958 |
| After a kill and a freeze | 22 of 281 | 1 of 17,804 |
| Without a zone | 135 of 179 | 2,462 of 12,013 |
| At the quiet peak, with half the rate | 0 of 93 | 1 of 18,051 |

**Cause,** by arithmetic and not by a trace. A connection has at most 192 reads in progress (`WINDOW_UNSIZED_REPLIES`), so that replies of 1 MiB fit in a front's budget. At 100 ms a read that is 1,920 a second.
The mean `GET` took 53 ms in its node at the peak, 110 on the one with the longest waits, and 175 without the zone. S270 lifts the limit only for reads that a relay shares.
The generator's own limit, of 512 in flight, is reached at 270 ms. The run does not tell the two apart.

**The workload makes it worse.** A generator gives the ranks from 17 to 112 to one key of its own (`Keys::ranked`), so that it can check that key alone. Real clients would spread those requests over many nodes.

**To repeat it,** try `tenure bench steady --compute 1 --threads 1 --pipeline 4096 --rate 3k --delay 100ms`. We have not run that.

**Not built:** a window that grows while replies are small, with reads that wait for room once their size is known.
