# Hosts and zones

None of the other options was built.

**Where a node is.** Changing the directory's number at a move would reorder the ring, and move most seats at once. A new field would leave 0.3.0's entries unknown. So the host comes from the address,
and the number is taken for a zone's name unless it is the hash of a host that some node is still on. That errs only when every founder has moved, and then keeps copies further apart than they need be.
Two addresses or names of one machine pass for two hosts, except `localhost`, `127.0.0.1` and `::1`.

**Seats.** Recomputing all three by present hosts could leave a partition with no seat in common with the ring's, where no heir would look. Moving one keeps a majority in place.

**A lagging zone.** Treating lag as absence shares a zone after 60 ms of a busy disk, and always beside a distant zone. Never doing so stops writes for a hung disk. A node is out of service once one sync has taken a second.

**A full zone.** A node's free share cannot tell live data from garbage. The pool already calls itself full when cleaning has freed nothing for 0.9 s, so zones are called full by the same measure, 0.2 s sooner.

**Cleaning.** Survivors stay on their pair even if it shares a host. That makes nothing worse, and a full pool could not be cleaned otherwise. Only `repair` separates them.
