# Sending a forwarded write again

When an owner died, each write on its channel got `UNKNOWN`, which a program must resolve by reading. The store now keeps receipts (S18), so a front can send the write to the heir instead (S21).
The options were weighed on paper.

| Who is the sender? | |
|---|---|
| The front | An acknowledgement covers all of a sender's lower numbers. One write that waited for a frozen owner would make every other owner keep, and rewrite, seconds of receipts |
| The front, with an acknowledgement for each owner | An heir would be told of numbers that it had not been sent, and drop the very receipt that the repeat needs |
| **The channel that the write first left on** | Built. A repeat keeps that name wherever it goes. A dead channel's few receipts are left to expire |

A write is numbered as it leaves, so one that was still queued when its channel broke is simply sent elsewhere. Once it is a repeat, only a store may refuse it: where the front would say `TRYAGAIN`, it says `UNKNOWN`.
It is repeated for 2.5 s from its arrival, and not at all once its client has given up.

## A read that is ahead of the write

If both answers are lost, a read that is sent again could see the write.

| Option | |
|---|---|
| Hold each forwarded write until its connection's reads of that key are answered | No error. But a pipeline that alternates on one key would pay a round trip and a sync for each pair, with no fault at all |
| Give such a read a receipt too | No error and no wait, if the read has not left when the write comes. Otherwise the write must be held after all |
| Send both, and keep the read's answer if the write turns out not to have run | Removes the error where the owner was frozen or dead beforehand, but not where it died in between |
| **The read gets `UNKNOWN`, as before, and the write its true answer** | Built. A read is safe to repeat |

A gateway [has the write carry the read](gateway.md#a-read-that-is-ahead-of-a-repeated-write).

## What is left

A channel that stalls while its owner stays alive is given up after 4 s, which is too late to repeat anything. The simulator's drill met this when its stall also held back the reset. A gateway gives one up after 1.2 s.
