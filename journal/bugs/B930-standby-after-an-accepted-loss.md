# B930: after an accepted loss, a standby claims every write, or cannot resume

- **Status.** Fixed. It is as old as the standby.
- **Found by** outside testing of the standby.
- **Shows as** `status --standby` that says "every write" while a third of the keys are gone. Where the loss took the state's key, every start was refused, and the delay was forgotten.
- **Cause.** The summary did not compare generations, and the state was one key.
- **Fix.** It compares them, and so does each term before it begins. Fifteen spare keys in other slots say whose standby the cluster is, and its delay. They count only after a loss.
  A record in the pool's own metadata would survive any loss, but needs a new level, and the tool would need the pool's secret.
- **Cost.** Fifteen hidden keys, written once for each term. If all are lost, it still needs `--overwrite`.
- **Test.** The guard `standby_after_an_accepted_loss`.
