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

## Two quorums at once

What was left was worse than it looked. Vouching only *read* the other two seats, so nothing recorded which boot had been vouched for. Twins A and A′ were both trusted, and {A, B} and {A′, C} were disjoint quorums.
The model, given a fourth seat that starts on a copy of the first, lost a write in 14 steps and gave a stale read in 16.

**Fix (C15).** A root admits one boot of each seat, and the vouchers get that root before the seat is made trusted. Every quorum has a voucher in it, so the other twin is an old disk.

**What failed.** Two versions broke in the model: the first was suspected, and the second was a surprise.

- *Naming the boot, and nothing else.* An owner that goes back to A writes a root that admits it, and A, whose own boot field never changed, is trusted as soon as one seat has that root. {A′, B} still is too.
  So a displaced seat is first marked untrusted, and is then vouched for like any other.
- *Confirming on a suspended seat.* The model had allowed that, harmlessly. With twins an heir holds B and A′, and the owner confirms on A and the suspended C. The product never counted that seat.

| Option | Why not |
|---|---|
| Each seat names the others' boots, outside the root | Three names and boots need 42 bytes, and a moving seat a fourth. |
| A random ticket for each admission | It needs no marking, but a primed seat's root does not name that seat, so it would need a field of its own. |

An untrusted seat now takes each new root and stays untrusted, or three that restarted together could not tell each other. A seat that is moving has no place in its own root: the move's root admits its boot,
and its forerunner's boot is judged by the primed root. The model has no moves, so the drill `twin-in-a-move` tries that at random. It passed 1,417 seeds, of which 587 moved a seat, and failed 29 of 300 without C15.

In the model, C15 also makes a takeover's second look needless: the later seat names the new boot. The look stays, since the model has no moves and no losses.

**Checked.** Two workers with two admissions, 0.7 million states, in every run. Once, in 269 s: three workers (15 million), a second restart, so that an heir goes by all three seats (18 million), and suspensions being
made (20 million), lifted (5 million) and relied on.

**Cost.** 24 bytes in a root. After a restart, one more synced write on two seats for each partition, before the seat is trusted.

**Still left.** With one copy there is no quorum, and the 1.5 s above remain.

**Tests.** The drills `disjoint-quorums` and `return-to-the-original`, which give wrong answers under the sabotages `C15` and `C15.fresh`. They replace a test, expected to fail, that asked for the disk left behind never to be linked to.
A worker that reaches nothing else cannot know that, and now need not.
