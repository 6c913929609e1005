# B680: at full rate, an evening leaves gaps in the archive

No answer was wrong: each gap was recorded, and its partition copied afresh. But the feed stops at a gap, and its states are lost to it.

- **Shows as** 10 gaps and 5 s uncovered, in one evening of 3, 6 and 12 nodes on 16 cores. It had 2 million keys of 1 KB in a pool of 1.5 times that, and peaked at a million requests a second, a tenth of them writes.
  A flood of 350,000 writes a second, during the first copy, had 11 more.
- **Causes.** A hold ended whenever a member was tight for a moment, however little it kept. A new owner kept all that died for five seconds, and other partitions' holds were ended for that. And the archiver left busy logs unread for a second at a time.
- **Fix.** H22, H23, and requests at even intervals. At a quarter of the size, 20 gaps became none. [The journal](../archive.md#why-holds-ended) has the trace, and what each part gains.
- **At full rate,** one evening at a million a second then had no gap, and [nor had three slower ones](../figures-of-0.5.0.md).
- **Left.** A member that really runs out of segments still ends its holds, since writes come first. So a flood into a small pool can leave gaps. The flood was not tried again.
