# B580: under overload, a forwarded write lands after its client has written again

- **Found by** [the outside check of 7efdb31b](../recorded-check-of-1372c49e.md#open-under-overload-a-forwarded-write-can-land-late). 513b6629 has it too. It needs no fault.
- **Script:** `forwarded_write_lands_late`. On 7efdb31b it showed in three runs of four: 6 of 1,697 writes that were given up. Without the flood no client gives up.
- **Cause.** The write waits unparsed behind its pipeline's reads, and is forwarded just before its client closes. `prepare_write` counts its age from when it was taken, so its owner finds it too young to have timed out, and does not doubt it (S22). S20 goes by the age of the pipeline.
- **A fix that is not merged:** [experiments/age-of-the-pipeline.patch](../../experiments/age-of-the-pipeline.patch) gives the permit that age. With it, none of 3,580 such writes landed late in four runs. That build was less optimised, and nothing else has run on it.
- **What to check first.** A connection that is never idle has one endless pipeline, so none of its writes would be young. Each would then cost a round trip more whenever another front has just written its key. Time contended keys through gateways, and add the scene to the drill `given-up-writes`.
