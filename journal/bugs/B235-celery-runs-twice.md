# B235: Celery ran tasks twice when any node died, despite the manual's remedy

- **Found by** outside testing of 65813d0e.
- **Showed:** a real `celery worker` with `task_acks_late` ran its 2 current tasks again.
- **Cause:** Gossip subscribes to a pattern, which any node's death disconnects (S35). The worker then puts its tasks back. The manual turned off only remote control, and was tested with Celery's worker for tests, which has no gossip.
- **First fix:** the manual's recipe got `--without-gossip`. A worker whose flag was forgotten still ran 2 of 20 tasks twice.
- **Fix:** the manual's user has `-psubscribe`, so such a worker exits at its start, before it takes a task. The server is unchanged.
- **Tests:** the guards `celery_runs_twice`, with and without `--manual`, take the user and the flags from the manual, and start a real worker.
- **Not built:**
  - Keeping a pattern's subscribers through a death loses their messages silently. Valkey Cluster does so, and Tenure promises to tell them.
  - Answering `PUBLISH` only once every front has the message is not enough. A front cannot tell a dead owner from one that dropped its feed and then died.
  - A saved count of each partition's messages would prove that nothing was missed. It is a new stored format, and makes each message a write to the pool.
- **Celery's own:** `task_acks_late` means at least once. A worker that dies or loses its broker repeats its tasks on any server.
