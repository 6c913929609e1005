# B580: under overload, a forwarded write lands after its client has written again

- **Found by** [the outside check of 7efdb31b](../recorded-check-of-1372c49e.md#open-under-overload-a-forwarded-write-can-land-late). 513b6629 has it too. It needs no fault.
- **Script:** `forwarded_write_lands_late`. On 7efdb31b it showed in three runs of four: 6 of 1,697 writes that were given up. Without the flood no client gives up.
- **Cause.** The write waits unparsed behind its pipeline's reads, and is forwarded just before its client closes. `prepare_write` counted its age from when it was taken, so its owner found it too young to have timed out, and did not doubt it (S22). S20 goes by the age of the pipeline.
- **Fix.** The permit has that age too. With it, none of 3,580 such writes landed late in four runs, on a less optimised build.
- **Test.** The last scene of the drill `given-up-writes`. With the old age (`--sabotage S22.age`) it fails by the sixth seed, and with the fix 100 seeds pass. [B582](B582-slow-network-hides-age.md)'s fix later took safety off that age.
- **Cost.** A connection that is never idle has one endless pipeline, so none of its writes is young. Each costs a round trip more if another front has just written its key. Dating a write by its oldest unanswered request would avoid that, but would guess that the client has no time-out for its whole pipeline.
