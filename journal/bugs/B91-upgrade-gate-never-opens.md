# B91: the upgrade's wait for `safe_to_stop_a_memory_node` never ends for a pool that 0.3.0 drained

- **Found by** following the manual's upgrade from 0.3.0, on real processes.
- **Steps.** With 0.3.0, make a pool of four memory nodes on 127.0.0.1 to .4, with two compute nodes and 1,000 keys. Run `repair --drain 3`, stop that node, and wait until 0.3.0's `status` is ok and safe.
  Leave every node running, and ask the new program's `status --json` for 6 s, as step 2 of the upgrade in [operations](../../docs/operations.md) does.
- **Showed as** a `status` that is never ok and safe. Without the drain it is (1 run).
- **Cause.** The new `status` calls every partition unchecked for as long as the compute nodes are of 0.3.0.
  That is right by its rules: those nodes do not record which departures they have heard of.
- **Fix.** The manual's step now uses the `status` of the release that the compute nodes run. Teaching the new one the old rule would be code for mixed fleets, and would hide B8 again.
- **Test.** None in the project, since the product did not change. The script's own set-up showed that 0.3.0's `status` opens.
