Status: open. It showed in 2 runs of 3 on `ffdd02a` (in the third the damaged node did not start), and once under random damage. On `229d74a` the script here showed it in 1 run of 2. In the other, `repair` had not ended after 20 s, which was not traced.

# B92: `repair` exits 0 with damage left, and `check` then advises `accept-loss`

- **Found by** flipping bits in one disk, on real processes.
- **Steps.** Make a pool of three memory nodes of 48 MiB on 127.0.0.1 to .3. Store 4,000 values of 1,000 bytes, and overwrite 500 others of 8 KB twenty times. Kill one node, flip a bit in each of 150 bytes that are not zero
  in the first MiB of its `image`, and start it. Run `repair`, and then `check`. Repeat for up to five rounds, on each node in turn.
- **Showed as** `repair` exiting 0, and `check` failing on invalid headers with the advice to run `accept-loss`, though only one disk was damaged. A second `repair` mended it (1 run). Damage in the third MiB did not show it (1 run).
- **Cause.** Not found. One suspect is `Goal::new`, which takes an error of `has_invalid_header` for "none".
- **Test.** `tests/known-bugs/run BINARY B92` (`repair_leaves_invalid_headers`, which needs luck).
