# B991, B1045 and B1046: `repair` could not be run again by host, and a refused one left an order

- **Status.** Fixed.
- **Found by** outside testing of the operator's tools, in two rounds.
- **Showed as** "--address needs one port for each" after an interrupted replacement of a machine (B991), and "the pool has no memory node" after an interrupted `--lost HOST` (B1045). A refused `--drain` left the standing order of its `--after` (B1046).
- **Cause.** A host was looked for only among the present members' present addresses. The order was left first.
- **Fix.** Ports that already serve a replacement are left out, and a host may name members that have gone. The order is left once the change has been accepted.
- **Tests.** The scripts `interrupted_replacement_of_machine`, `repair_by_host_cannot_run_again` and `refused_repair_leaves_an_order`.
