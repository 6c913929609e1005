Status: open. It showed in 3 runs of 3 on `8dd6fd5`, and in 2 of 2 with running compute nodes when the old one returned at once. It did not when they had 3 s to note the new one.

# B103: with one copy, the disk that a move left behind is served, and takes writes

- **Found by** moving memory nodes under load, on real processes.
- **Steps.** In a pool of one copy, stop the compute nodes. Stop a memory node, copy its directory to another host, start it there and run `move-memory`. Let the old host start it again, as after a reboot.
  Start compute nodes, some with the old `TENURE_POOL`.
- **Showed as** writes being acknowledged on the old host. Once that is stopped, the member is refused as an old copy, and 622 of 2,000 keys get errors.
  Under load, with compute nodes killed in turn, both disks took writes: 53 reads were stale, `status` said ok, and `check` called the pool sound (1 run).
- **Promise.** An acknowledged write is saved, and each key is linearizable. The manual asks to correct `TENURE_POOL`, but warns of no loss, and does not say to erase the old directory.
- **Cause.** A copy has its original's identity and history. `prefer_address` puts a `--pool` address before the directory's, and `set_address` leaves nothing that the old disk lacks but a revision of its entry,
  which admission does not compare.
- **Suggested fix.** With one copy, have `move-memory` note the new boot on the keepers, so that the witnesses refuse the disk left behind. Say in the manual to disable the old node.
- **Test.** `tests/known-bugs/run BINARY B103` (`moved_node_returns`).
