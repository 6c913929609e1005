# B1112: after `FLUSHALL`, a unit fills a promoted cluster again

- **Status.** Fixed. 0.5.0 has it too.
- **Found by** an attempt to break the fixes of the standby.
- **Shows as** a process that follows the old archive into a promoted cluster.
- **Cause.** A flush deleted the promotion's marks, and a promotion by 0.5.0 had none.
- **Fix.** A flush leaves them, unless a node of 0.5.0 runs it. Any process that finds a promoted state with no marks writes them.
- **Cost.** None.
- **Test.** `nothing_writes_a_promoted_cluster_until_it_is_demoted_and_an_overwrite_applies_once`, and the script `flush_ends_a_promotion`.
