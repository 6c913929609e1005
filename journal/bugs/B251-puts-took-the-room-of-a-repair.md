# B251: a pool that filled during the order's repair shut the returning node out

**Found by** outside testing of disks and repair.

**How it showed.** The repair stalled with 11 to 16 MiB of 50 on one copy, and the node that had the missing room was never used.

**Cause.** Room was checked once, and nothing held it. A returning node waited for the repair, even if it was empty.

**Fix.** The notice says what share of the pool the open repair has yet to fill, and workers count that as used (C32). Beyond 85%, puts get only their share of what cleaning frees. A pool with under 70% in live records holds nothing back, since its repair frees garbage as it goes. An empty node is admitted as soon as the seats are in place.

At first the order held the room and declared the loss at once. In the half second before workers heard of it, puts took 13 MB of a pool that had 14 MB to spare. Now it waits for them, and checks the room again.

**Tests.** `puts_leave_the_room_that_a_repair_is_owed_until_it_ends`, in `crates/partition/src/space/owed.rs`.

**Cost.** The order acts 1.1 s later. During any repair of a crowded pool, puts get `OOM` sooner. Compute nodes of 65813d0e hold no room.
