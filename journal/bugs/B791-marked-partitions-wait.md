# B791: after a zone's loss under load, a few partitions stay unserved for up to 27 s

**Traced and fixed as [B940](B940-heirs-split-the-seats.md),** whose cause is not the one guessed below. The fix has not run at full size. Found by [the second run at full size](../second-run-at-full-size.md). No answer was wrong.

**How it shows.** Heirs log `this worker would serve it no better` again and again, for a partition that nobody has taken.
About 16,000 requests of the second outage failed with a `TRYAGAIN` that named a memory node of the lost zone. We did not match them to these partitions.

| Of the zone's 5,000 partitions or so | Refused after a lost race | Taken after over 5 s | Over 10 s | The last |
|---|---|---|---|---|
| At 2 million requests a second, first outage | 134 | 75 | 15 | 27 s |
| Second outage | 60 | 19 | 0 | 7.1 s |
| At 1 million | 8 | 0 | 0 | 4.9 s |

About 90 more were refused in each of the first two, with no such race, and one of those was taken only after 38 s. Their owners may have been serving them.

For one partition, two heirs both lost the race 2 s after the zone, and the seats named one of them. Others then refused it 27 times, and one took it after 27 s.

**Cause,** by the code and not by a trace. An heir that loses a race marks the seat that it won (M15). A marked partition is taken only by a worker whose trial (`would_do_better`) reads its root and log within 750 ms, and as long again for each of its own failures.
The median takeover took 0.7 to 1.1 s then, so most trials would run out of time, and each reads the log again. The trial is there to spare an owner that still serves some keys, and here none did.

**Not built:** a mark that says that its worker never opened the partition, and so needs no trial.
