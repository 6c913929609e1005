Status: open. It showed in 2 runs of 2 on `ffdd02a`. On `229d74a` the script here showed it in its one run.

# B91: the upgrade's wait for `safe_to_stop_a_memory_node` never ends for a pool that 0.3.0 drained

- **Found by** following the manual's upgrade from 0.3.0, on real processes.
- **Steps.** With 0.3.0, make a pool of four memory nodes on 127.0.0.1 to .4, with two compute nodes and 1,000 keys. Run `repair --drain 3`, stop that node, and wait until 0.3.0's `status` is ok and safe.
  Leave every node running, and ask the new program's `status --json` for 6 s, as step 2 of the upgrade in [operations](../../docs/operations.md) does.
- **Showed as** a `status` that is never ok and safe. Without the drain it is (1 run).
- **Cause.** The new `status` calls every partition unchecked for as long as the compute nodes are of 0.3.0.
- **Suggested fix.** Have the manual use 0.3.0's `status` for that step, which does open, or replace the compute nodes first.
- **Test.** `OLD_BINARY=PROGRAM_OF_0.3.0 tests/known-bugs/run BINARY B91` (`upgrade_gate_never_opens`).
