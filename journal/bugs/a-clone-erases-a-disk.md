# A clone of a pool erased a disk of the original

Four disks were copied and started at other addresses, and only three were recorded with `move-memory`. The clone's fourth node stopped, and its standing order gave that up.
Its planner then found the same disk at the directory's address, where the original's node was in service, and dismissed it. The node erased its disk within seconds.

The cause is that the node believed whoever told it. A clone has the pool's id, name, secret and disk identities, so nothing that it says can set it apart.

| Option | Verdict |
|---|---|
| The planner compares its directory with the one on the returning disk | A clone in another network can have the very same addresses. |
| The node sets its old disk aside | It needs twice the disk, and the original still loses a member that was in service. Two such nodes would stop its keys. |
| Never erase | A machine that returns would wait for an operator, and a night's losses would add up. |
| The node asks the members that its own disk names, from where it is | Chosen. Those are by definition the pool that it belongs to. |

So the whole judgement moved to the node, the reading of every copy included. That also takes the reading off a compute node that has clients. The price is that a memory node must reach the others to rejoin.

The first mark replaced the superblock, which alone put the member out of service. A summons now changes only the superblock's stamp, so a false one costs a line in the node's log.

The same change covers `repair --lost` for a node that the order had given up already. It used to change nothing, and now clears the flag that the node looks for.

`a_running_clone_cannot_have_a_disk_of_the_original_erased` guards it.
