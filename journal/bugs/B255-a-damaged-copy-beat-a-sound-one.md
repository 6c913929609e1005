# B255: a partition stayed down as damaged, though one copy was sound

**Found by** outside testing of disks and repair.

**How it showed.** A record of an open log was damaged in a running node, and the other copy restarted with the owner. 42 of 300 keys failed, and no command mended them.

**Cause.** A trusted copy that broke off counted as unread, which left the heir one untrusted copy (C8).

**Fix.** The heir passes the damage by the sound copy, and goes on along the trusted one to its marker, which it fences (C33). To count the damaged copy as untrusted would have been simpler, but would lose writes if the other were a snapshot. If the marker itself is damaged and only zeros follow, the sound copy decides.

**Tests.** The drill `restart-beside-the-rotten` (`C33`).

**Cost.** None.

## The rest: noise over the marker

Noise there might cover later batches, so the partition stayed down. But a saved batch is on both copies, unless the sound one is an old disk.

**Fix (C47).** The sound copy decides if no valid record follows in the damaged one, and its disk has its tallies. That is the evidence on which a member is given up (C29).
Otherwise both copies may be bad, and the error stays.

**Tests.** That drill, with noise and with the sabotage `C47`, and the guard `noise_covers_marker`.

**Cost.** It shares [B202](B202-the-order-erased-the-only-copy.md)'s limit: noise on one copy, with the other's device rolled back by under half a second and the owner dead, now serves older values where it gave an error.

