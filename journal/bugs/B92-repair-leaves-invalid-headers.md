# B92: `repair` exits 0 with damage left, and `check` then advises `accept-loss`

- **Found by** flipping bits in one disk, on real processes.
- **Steps.** Make a pool of three memory nodes of 48 MiB on 127.0.0.1 to .3. Store 4,000 values of 1,000 bytes, and overwrite 500 others of 8 KB twenty times. Kill one node, flip a bit in each of 150 bytes that are not zero
  in the first MiB of its `image`, and start it. Run `repair`, and then `check`. Repeat for up to five rounds, on each node in turn.
- **Showed as** `repair` exiting 0, and `check` failing on invalid headers with the advice to run `accept-loss`, though only one disk was damaged. A second `repair` mended it (1 run). Damage in the third MiB did not show it (1 run).
- **Cause.** `repair` looked for invalid headers once, at its start, and took a member that it could not read for one with none. A disk whose own records it had just mended was still refused then.
- **Fix.** It looks again when all else is done, and ends only once every member has answered with none. With two copies, `check` counts an invalid header as a repair's work, and does not advise `accept-loss` for it.
- **Not a bug.** The `repair` that had not ended after 20 s was waiting for a memory node that had refused to start, since the flips had hit both copies of its own superblock.
- **Costs.** One more read of every header. `repair` now fails, naming the node, if a member that holds nothing is down.
- **Test.** `cli::copies::one_repair_frees_damaged_headers_on_a_disk_whose_own_records_it_must_mend_first`.
