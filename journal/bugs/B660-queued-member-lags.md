# B660: a memory node with a full link is taken to lag, and its reads are sent again

**Fixed.** No answer was wrong. It wasted the pool's bandwidth when that was the limit.

**How it showed.** C67's test of real nodes read 1.6 to 2.0 times its values' bytes in 7 runs of 36 on busy cores, against 1.5. All the excess was on the lane for requests.
In the simulator, with no fault and links of 8 Mbit/s, a flood of 800 reads took 1.49 times the bytes that they take one at a time, and members were twice found to lag. It depends on the order of events: an earlier build took 0.93.

**Cause.** A read that has waited has its members compared. The test's reply queues behind the worker's own reads, and a full window is over 128 ms on such a link. If the partner's queue is short just then, the member seems to lag.
It is avoided, and all its reads go to the other copy. That this is also what the real nodes did is an inference.

**The fix** sends a short read ahead of the test, and excuses the time that this waits, for as long as the member goes on answering.

| Bytes of the flood, over those of single reads | No fault | One member stops for 100 ms |
|---|---|---|
| Before | 1.49 | 0.95 to 1.55 |
| With the fix | **0.93** | 0.95 to 1.12 |
| With the fix, and without C67 | 1.10 | 1.07 to 1.20 |

**Tests.** The two in the simulator's `lone_store/floods.rs`, which replace the one of real nodes.
