# B525: behind gateways, a node saw no requests and no culprit

- **Found by** outside testing of 513b6629.
- **Showed as** empty panels (B525), a slow log of victims (B526), and a `status` that silently dropped hot keys when nodes had users (B528).
- **Cause.** Only fronts counted requests. `status` skipped any node that refused it, and had no `--user`.
- **Fix.** S220 and S221: see [who costs most](../who-costs-most.md). `status` takes `--user`, and reports a refusal.
- **Test.** `serving::costs`.
