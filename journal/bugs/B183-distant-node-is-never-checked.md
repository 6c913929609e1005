# B183: beside a memory node 300 ms away, `repair` failed and blamed something else

- **Showed as** 7 of 16 partitions unchecked for good after that node had restarted, and an error about compute nodes and free space.
- **Cause.** Owners checked a restarted member's copies only while it did not lag, and a distant one always lags.
- **Fix.** They check every member that is in service. A check still gives way to a cycle that is due. If a repair does stall, the command tests the members, and names one that lags.
- **Test.** `a_distant_memory_node_is_checked_when_it_restarts`.
