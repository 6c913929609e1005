# B972: hashes with expiring fields cannot be rewound while they are read

- **Status.** Open. No fix has been built. Nothing is lost: the keys are named, and the exit status is 1.
- **Found by** outside testing of the archive, at 0.5.0.
- **Shows as** five rewinds in a row that leave all of 20 hashes, though no client writes. A field ends every 0.3 s, and a client calls `HGET`. A key that expires during a rewind is left in the same way.
- **Cause.** A read that finds an expired field writes the head, and so do tidying and expiry. H11 takes every change in the log for a client's.
- **Script.** `expiring_fields_bar_rewind`.
- **What a fix needs.** The owner knows a write's cause as it stages it, but neither the log nor `TENURE.CHANGES` has a place for that. A rewind cannot work it out, since it lacks the state before.
