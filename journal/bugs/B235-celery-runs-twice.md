# B235: Celery ran tasks twice when any node died, despite the manual's remedy

- **Found by** outside testing of 65813d0e.
- **Showed:** a real `celery worker` with `task_acks_late` ran its 2 current tasks again.
- **Cause:** Gossip subscribes to a pattern, which any node's death disconnects (S35). The worker then puts its tasks back. The manual turned off only remote control, and was tested with Celery's worker for tests, which has no gossip.
- **Fix:** The manual's recipe has `--without-gossip`. The server is unchanged.
- **Test:** the guard `celery_runs_twice --manual` takes the flags from the manual, and starts a real worker.
- **Open** for a worker that gossips: `celery_runs_twice` is expected to fail. These were considered, and none was built:
  - Keeping a pattern's subscribers through a death loses their messages silently.
  - Answering `PUBLISH` only once every front has the message is not enough. A front cannot tell a dead owner from one that dropped its feed and then died.
  - A saved count of each partition's messages would prove that nothing was missed. It is a new stored format, and makes each message a write to the pool.
- **Valkey Cluster is no excuse.** There a pattern's subscriber depends on its own node only, and misses a dead node's messages silently. Tenure promises to tell it.
