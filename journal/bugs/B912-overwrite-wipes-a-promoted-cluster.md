# B912: a process with `--overwrite` wipes a promoted cluster

- **Status.** Fixed by H45. It is as old as the standby.
- **Found by** outside testing of the standby.
- **Shows as** an application's acknowledged writes that are replaced seconds after `--promote` has exited 0. The process had been waiting for its turn, or was left over from failing back.
- **Cause.** `--overwrite` held in every term, and a promotion frees the standby for the next writer. A flush also removed the only record of the promotion, so a unit filled the cluster again.
- **Fix.** Every process exits at a promoted state, whatever its flags. Only `--demote`, which follows nothing, ends that. `--overwrite` takes over at once, and holds for one term. [The design](../promotion.md) has the options that lost.
- **Cost.** A cluster that has been promoted needs `--demote` before it can be failed back to. Each promotion leaves 16 hidden keys.
- **Test.** `nothing_writes_a_promoted_cluster_until_it_is_demoted_and_an_overwrite_applies_once`.
