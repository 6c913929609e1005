# B979: `--overwrite` forgets the delay, and does nothing for the same archive

- **Status.** Fixed, with [B912](B912-overwrite-wipes-a-promoted-cluster.md).
- **Found by** outside testing of the standby.
- **Shows as** a standby that takes a bad write at once after its archive has moved, and as stray keys that `--overwrite` leaves.
- **Cause.** `state_after` began with a default state, and looked at the flag only for another archive.
- **Fix.** The flag copies afresh once, for any archive, and the delay is carried over. After a drill's promotion it is refused, and names `--demote`.
- **Cost.** A unit that has the flag copies everything at each start.
- **Test.** That of B912.
