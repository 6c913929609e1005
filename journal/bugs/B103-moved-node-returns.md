# B103: the disk that a move left behind was served, and took writes

**Found by** moving memory nodes under load, on real processes.

**How it showed.** In a pool of one copy a memory node was stopped, copied to another host and named by `move-memory`. The old host started it again, and some compute nodes still had the old `TENURE_POOL`.
They acknowledged writes there. Once it was stopped, the member was refused as an old copy, and 622 of 2,000 keys got errors. With two copies those nodes stayed on the old address, so one seat had two bodies.

**Cause.** A copy has its original's identity and history. An address from `--pool` came before the directory's, and links stayed open when the directory reported a move.

**Fix.** The directory decides which of two is the member (`alias.rs`).

- Another address is used only if the disk there has the directory's address in its own entry, and no other boot of that disk answers at the directory's address. That covers a copy that runs with no move recorded.
- With two copies a worker keeps looking for such a twin, and changes over. With one, the witnesses refuse whichever was not noted first.
- News of a move closes every link to the old address, and fails any that is being made.
- `move-memory` refuses while the old node runs. With one copy it notes the new boot, for workers that have yet to hear.

| Option | Why not |
|---|---|
| Only note the new boot | Two copies have no witnesses, and a node with the old list would refuse the member though it is up. |
| Store the new boot in the entry | It changes the format, does nothing for earlier moves, and refuses a snapshot at the new address that two copies allow. |
| Never use an address from `--pool` | The directory's may not be reachable from everywhere. |

**What is left.** No worker can tell if it reaches only disks that missed the move, or if no move was recorded and it cannot reach the directory's address. With two copies, one that runs through the move may use the old
disk until it next reads the directory, within half a second. With one copy and no move recorded, twins that start within 1.5 s of each other are both used until the first note.

**Cost.** Opening a pool by other addresses than the directory's makes one more connection to each, and waits up to 300 ms for those that are silent. With two copies, each worker dials such an address twice a second until it answers.

**Tests.** The four in `crates/pool/tests/pool/moves.rs`. Without the fix two failed, and two had not ended after 25 s.
