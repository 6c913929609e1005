# B632: at full size, a doubling takes over 20 s and a shrink up to 90

**Much reduced.** Found by [the run at full size](../where-the-time-goes.md#the-table). The links would allow each in under half a second.

**How it showed.** With 16,384 partitions the whole fleet made 350 to 500 moves a second, and 100 while a zone was away. Joiners lacked their share when the load doubled, 20 s after they had started.
The median leaver exited after 40 s, and after 76 without the zone. A scheduler that allows 30 s would kill most of them. In the shrink that was 15 moves a second for each receiver, with round trips of 8 ms.

**Cause,** by counting and not by a trace. A move took some 30 round trips in a row. A receiver halved its room for each that took over 250 ms, and a budget of bytes held back the rest.

**Fix.** [Briefings](../briefings.md) make a move seven round trips (C70, C71), and [the pace](../pace-of-moves.md) no longer goes by bytes (M2).

**Since.** In [a rehearsal](../rehearsal.md) on 24 such machines, with 8,192 partitions, each doubling took 4 s and the shrink to a quarter 10 s, which is about 100 moves a second for each receiver. Without a zone the shrink took 12 s.
That is one run, with both changes, and its receivers had as many moves each as at full size, or more.
[At full size](../second-run-at-full-size.md#the-table), with two threads on each node, five doublings of six took 5 to 8 s, and four shrinks 8 or 9. In the sixth, a joiner on a starved machine took 25 s.

**Tests.** `a_briefed_receiver_reads_neither_the_log_nor_the_index`, `joiners_and_leavers_brief_their_receivers`, and the drill `briefings`.

**What is left.** The aim for a doubling is 3 s. One request of that shrink waited 7.3 s. A takeover still takes a round trip for each segment of its log: 0.4 s in the median there, and 3.5 s for a zone.
