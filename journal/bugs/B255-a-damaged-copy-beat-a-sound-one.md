# B255: a partition stayed down as damaged, though one copy was sound

**Found by** outside testing of disks and repair.

**How it showed.** A record of an open log was damaged in a running node, and the other copy restarted with the owner. 42 of 300 keys failed, and no command mended them.

**Cause.** A trusted copy that broke off counted as unread, which left the heir one untrusted copy (C8).

**Fix.** The heir passes the damage by the sound copy, and goes on along the trusted one to its marker, which it fences (C33). To count the damaged copy as untrusted would have been simpler, but would lose writes if the other were a snapshot. If the marker itself is damaged and only zeros follow, the sound copy decides.

**Tests.** The drill `restart-beside-the-rotten` (`C33`).

**Cost.** None.
