# B15: a disk from before `migrate --copies 2` was served as a pool of its own

**Found by** testing upgrades with snapshots of disks, on real processes.

**How it showed.** After a power cut, one memory node came back on a snapshot from before the migration, 2 s ahead of the others. A compute node
gave 18 stale reads of 60, and lost all 18 writes that it acknowledged.

**Cause.** The snapshot is a valid disk of a pool of one copy, and a pool was opened on the word of one disk. The good disks then counted as foreign.

**Fix.** Three rules, in `pool/src/witness/layouts.rs` and `open.rs`. [Which layout to believe](../which-layout-to-believe.md) has the options.

- Of the disks of one pool, those with the most copies have the present layout.
- A worker of one copy uses a boot of a memory node only once another member, asked afterwards, still has that layout, or all have answered and none has a later one.
- A worker that sees more copies stops (B61).

**Cost.** In a pool of one copy and several members, a compute node does not start, and does not use a restarted memory node, while *all* the other members are
out of reach. With two members that is one outage. Each admission takes one more read, beside those of the notes. Pools of two copies, pools of one member
and operators' commands wait for nothing more.

**What is left.** A snapshot from when the pool had one member, with `--pool` naming only that, is exactly what a sound pool of one member looks like. Two
snapshots second each other until a third member is seen (K6).

**Wrong guess.** Checking at the start looked enough. A compute node that slept through the migration has started already, and served the snapshot when it woke.
So the rule is in admission.

**Also looked at.** Disks of formats 1 and 2 are never served. The commands that change members open the pool in the same way, and so take the later layout
whenever a disk that has it answers.

**Tests**, both seen to fail before, in `cli/migration_faults.rs`: `a_disk_from_before_a_migration_is_not_served_though_it_is_the_first_up_and_the_only_one_named` and
`a_compute_node_that_slept_through_a_migration_does_not_serve_a_disk_from_before_it`.

## The snapshot of a pool of one member

It is now refused beyond loopback: see [Naming a pool](../naming-a-pool.md). The test that was expected to fail started a node on loopback with one address and no name, which is exactly how a sound pool of one member is served.
Two tests in `cli/names.rs` replace it. They show that no setting which serves the migrated pool serves the snapshot.
