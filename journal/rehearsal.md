# A rehearsal for the second run at full size

## The question

[The first run](where-the-time-goes.md) failed 2.6% of its requests. Planned heirs, bridges, shared links, faster moves and [steadier relays](hot-keys.md#relays-on-slow-machines) have landed since, and none has run on separate machines.

1. Do two doublings, a kill, a freeze, a lost zone and the shrink now pass with no failed request, and no wait over 1 s?
2. If not, what is next in the way of the full size?
3. With both roles on every host and each host a zone, does Tenure reach Valkey's rate? On emulated links it reached 0.95.

One machine cannot say, since what went wrong came of slow and unequal machines and dear packets. The smallest cluster with the full size's load on each machine, three zones and two doublings has 24 servers and 24 load machines.
At that size no key is hot enough for relays, so one more key gets 60,000 of the peak's 500,000 requests a second.
