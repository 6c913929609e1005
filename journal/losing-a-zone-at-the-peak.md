# The evening on separate machines, with a zone lost

## The question

Does a fleet that goes from 24 nodes to 96 and back, at 2 million requests a second and 400 million keys, fail no request and keep every wait under 1 s, when one of three zones is lost at the peak?

One machine cannot say. There 96 processes share 16 cores, and requests wait up to 950 ms for a core before any event.
Moves cost by keys, so values of 32 B answer it on a third of the cores that 1 KB values needed. A rehearsal at a quarter of the size, with the same load on each machine, comes first.

## At full size

**The answer is no.** These are one run each, with 400 million keys of 32 B and a peak of 2 million a second. None of 250 million answers was wrong in either.

| Zone's fault | Failed, of 235 million | `GET` p50 and p99 at the quiet peak | Longest wait there | The zone's keys were served after | Doublings: pool bytes, and balanced after |
|---|---|---|---|---|---|
| Stopped and killed | **4,926** | 32 and 551 ms | **5.6 s** | 1.4 s | **2.5 and 2.8 times; 14 and 15 s** |
| Cut off | **11,233** | 36 and 420 ms | **5.7 s** | 2.9 s | **3.3 and 2.4 times; 15 and 13 s** |

Nearly all failures came in the 40 s at the peak without the zone, as "no answer in time". The tail was mostly spent before a request was sent: 553 of a p99 of 705 ms in the first.
Compute hosts were withheld 1.5 cores in the median, one load machine resent about 6,000 packets a second, and the kit polled `status` every second. Which generators had the failures was not looked into, so none of that excuses them.

- **When the cut healed,** 2,282 partitions moved in 20 s, p99 was 3.9 s, and 5 requests failed. The cause was not found.
- **At the peak, 6 to 13 partitions moved each second with no event.** The cause was not found.
- **An earlier run, of `e03cef9c`, reported wrong answers for 319,443 keys.** It was started while its loader still wrote, for up to 194 s. The ten examples each show the starting value after a later write, as that would cause; the keys were not traced one by one.
  It failed 6 requests, all as its cut healed and 2,975 partitions moved.
