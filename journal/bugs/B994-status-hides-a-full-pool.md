# B994: `status` said that the pool was not full when it did not know

- **Status.** Fixed.
- **Found by** outside testing of the operator's tools.
- **Showed as** `"pool_full": false` while every put got `OOM`, when `status` had no password for the compute nodes.
- **Cause.** A figure that no node gave counted as false.
- **Fix.** It is true if any node says so, false if every running node says not, and otherwise null.
- **Test.** The last line of `no_stop_is_called_safe_while_an_idle_disk_hangs_in_syncs`.
