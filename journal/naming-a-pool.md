# Naming a pool

## The problem

A compute node joined whichever pool its addresses led to, if that had its secret (K9). It also served a snapshot from when its pool had one member (B15). It has no disk, so only a setting can say which pool is meant.
Two things limit that setting. Nodes start before `init`, and a node that listens beyond loopback with a secret, TLS and a password must go on starting with no further flag.

## Options

| Option | Why not, or why |
|---|---|
| Require `--pool-id`, the random id in the superblock | Nobody knows it before `init`. Manifests would need a second pass. |
| Derive the id from the secret | Two pools with one secret are the bug. Secrets are also rotated. |
| Require a name beyond loopback | It stops every existing set-up. And a template's name would be copied to each pool, as secrets are. |
| An optional name, and nothing without it | The default would stay unsafe. |
| A name if there is one, and otherwise the addresses as the directory spells them | **Chosen.** |

The second half covers the usual way to reach a wrong pool, which is a host name whose address has been reused: the other pool's directory has other host names. Resolving both sides first would lose that.
It costs those who reach every member by another name than `init` was given, and they can name the pool. Kubernetes has the same host names in every namespace, so its manifests use the namespace as the name.
The file for systemd leaves the name empty, since a default would be shared.

A node with no name refuses a pool that has one. Otherwise naming one of two pools would protect only one direction.

## Snapshots from before a migration

The old disk must fail whatever setting the migrated pool passes.

- A named pool needs a new name with its second copy. It is written by the CAS that raises the superblock.
- An unnamed pool that grew from one member needs two of its addresses. A node that is given a second address already asks there before it believes a disk of one copy.

Requiring `--copies 1` on nodes of such pools would have done for both, but would have stopped every existing one.

## What is left

Two unnamed pools with one secret and the very same addresses. Two snapshots of an unnamed pool from before its migration still second each other, which is K6. On loopback nothing is checked unless a name is given.

A node that meets the wrong pool exits, and does not wait. After a renaming, one that first reaches only an old snapshot does so too, and its supervisor starts it again.
The first version left such a disk its old name for good, which an outside check found. `repair` now gives every member the present name and level.

## Requiring a name, reconsidered

A node is given addresses and a secret, and has no disk. If two pools agree in both, a node that is meant for one sees exactly what a node of the other sees, and that one must serve. Only another setting can differ.
A required name is such a setting, but whoever copies the secret and the addresses copies the name too, and every unnamed pool would stop at its upgrade. So this stands.
The node loses no write, and mixes no data. `an_unnamed_pool_at_the_addresses_of_another_with_its_secret_is_not_served` shows it, and is expected to fail.
