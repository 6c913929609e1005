# B506: a paused export loaded a library into an older cluster

- **Found by** an outside check of what [B357](B357-a-replaced-export-overwrites.md) had left.
- **Showed as** an application's library at a standby of 65813d0e, replaced by one that an export had sent a minute before.
- **Cause.** That release refuses `TENURE.BEFORE`, and the tool then sent the change again with no deadline.
- **Fix.** That second sending is deleted. The tool exits 1, and says to upgrade the destination. It still knows the old refusals, since any other error counts as a library that was left out.
- **Test.** `an_export_changes_no_library_or_setting_of_a_cluster_that_could_not_refuse_a_late_change`, whose relay hides the option from a node.
- **Cost.** `--follow` into such a cluster works only while no function or setting has to be copied.
