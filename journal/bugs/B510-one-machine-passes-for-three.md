# B510: one machine with three addresses passed for three zones

**Found by** outside testing, with an address for each memory node, as containers have.

**Cause.** A host was whatever an address named.

**Fix (C50).** Each admission reads the node's kernel boot id, which is beside its clock. A machine with members of two zones or hosts makes `can_lose_a_zone` false, and sets `pool_zones_in_doubt`, which the alert goes by.
Named zones are checked too, since no machine is in two. `status` now says "a whole host" where zones have no names.

| Option | Verdict |
|---|---|
| Keep copies apart by machine | Every worker must compute the same seats from the directory, and a boot id changes with each reboot. |
| Count machines, and want three | Six nodes on three machines would pass, with both copies of some keys on one. |
| Use the readings of the clock | A worker asks only three members. |

**What is left.** Virtual machines on one host have different boot ids. Loopback addresses are exempt, so that zones can be tried on one machine.

**Test.** `one_machine_does_not_pass_for_three_zones`.
