# K9: joining another pool, and storage that passes for a disk

**Found by** a review of every connection and directory, in [Whom a connection reaches](../whom-a-connection-reaches.md).

## Storage that passes for a disk: fixed

**How it showed.** 0.3.0 served a directory on ext4, on a loop device, over a file in `/dev/shm`. A reboot would have emptied it.

**Cause.** Only the topmost file system and its device's name were judged. And mounts were found by a file's device number, which on btrfs no mount has, so btrfs was never judged at all.

**Fix.** The mount is found by its number. Its device is followed down through partitions, device-mapper and RAID members, and loop devices, whose files are judged in turn.
In a container, a root on btrfs or ZFS is the container's own layer: a volume is a mount of its own.

**Cost.** A mirror with one leg in memory is refused too, and needs `--allow-volatile`.

**What is left.** A loop device whose file a container cannot see, a virtual disk that its host keeps in memory, and a container that leaves none of Docker's, Podman's or Kubernetes's marks.

**Tests.** `a_device_is_as_volatile_as_what_lies_under_it` and `a_containers_root_is_its_own_layer_on_btrfs_and_zfs`, in `volatility.rs`, on made-up tables, since mounting needs root. The loop device was also
tried by hand, before and after. No container on btrfs or ZFS was at hand.

## Another pool with the same secret: no fix is possible

A compute node has no disk. All that it knows at its start is its `--pool` addresses and its secret. If every address leads to a pool that proves the secret, then the node sees exactly what a node meant for that pool
sees, and that one must join. Comparing the addresses with the pool's directory fails both ways: nodes rightly reach members by other names, and a new pool may have been made at the old one's addresses.

Only a setting that differs between the pools can tell them apart, and the secret is that setting. The node then is a sound member of the pool that it joined: it loses no write and mixes no data. Its clients are
the ones misled, and a password for each cluster stops them. A running node, and one whose addresses lead to two pools, already refuse.

## Another pool: fixed after all

That argument assumed no new setting, and overlooked that `--pool` is a setting too. [Naming a pool](../naming-a-pool.md) has the fix.
