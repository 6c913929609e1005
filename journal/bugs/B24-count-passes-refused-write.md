# B24: DBSIZE and SCAN passed a refused write (K3)

- **Found by** a check of clients' records.
- **Showed as** `TRYAGAIN` for a `SET`, and then a count of 0 and an empty scan.
- **Cause.** Only `FLUSHALL` looked at its connection's refusals.
- **Fix.** `DBSIZE`, `SCAN` and `CLUSTERSCAN` do too, and a write does not pass one of them that was refused.
- **Cost.** After a refused write, the first scan or flush on its connection gets `TRYAGAIN`, and needs a new one. A redirect [no longer counts](B125-scan-after-a-redirect.md).
- **Elsewhere.** `TENURE.SCAN` and `TENURE.SNAPSHOT` are ordered as keys of the slot that they name.
- **Tests.** `serving::refusals::nothing_overtakes_a_refused_write_however_long_its_sender_stalls`.
- **A wrong guess** was that any refusal must stop them. A node's `DBSIZE` does not cover a slot that has moved away.
