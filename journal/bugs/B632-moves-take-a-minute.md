# B632: at full size, a doubling takes over 20 s and a shrink up to 90

**Open.** Found by [the run at full size](../where-the-time-goes.md#the-table). The links would allow each in under half a second.

**How it shows.** With 16,384 partitions the whole fleet made 350 to 500 moves a second, and 100 while a zone was away. Joiners lacked their share when the load doubled, 20 s after they had started.
The median leaver exited after 40 s, and after 76 without the zone. A scheduler that allows 30 s would kill most of them.

**Cause.** Not traced. The machines had two cores idle, and links at a tenth of their rate. In the shrink that is 15 moves a second for each receiver, with round trips of 8 ms.
