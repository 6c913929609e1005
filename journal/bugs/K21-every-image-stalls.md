Status: open. No bounded journal can fix it.

# K21: while every memory node's image stalls, writes wait over 5 s

**Found by** fault tests of disks. `tests/known-bugs/run BINARY K21` stalls the syncs of three images of 128 MiB for 7 s, and lets the journals' go on.

| Load, one run each | Longest `SET`, with its retries | Longest `GET` |
|---|---|---|
| 460 puts of 200 KB a second | 6.6 s | 1.2 s |
| 1,000 puts of 1 KB a second | 0.04 s | 0.01 s |

**Cause.** A journal is reused only after a checkpoint, which syncs the image. Writes go on until the journal's tail is at its limit, and then wait. With every node stalled there is no other pair to go to.

**Why no change helps.** A put is acknowledged only once it is synced, and only the journals sync. In the first row each node receives 61 MB a second. To keep the wait under 5 s it would have to
take two more seconds of that, 123 MB, and its whole ring is 45 MB. So lifting the tail's limit gains under a second, and gives up the bound on a start's time. Any larger ring loses to a longer stall.
This is arithmetic; no variant was built.
