# B444: a Celery worker exited for good after an outage of 5 s

- **Found by** outside testing of client libraries.
- **Showed as** `Unrecoverable error: TryAgainError`.
- **Cause.** Celery recovers from what a restart of Valkey looks like, which is a broken connection or `LOADING`, and from no other error.
- **Fix.** S114: redis-py gets those, if its user has `unguarded-watch`, as the manual gives Celery.
- **Rejected.** Closing only a blocked client's connection: a gateway accepts the next one at once, and would refuse its first command. `LOADING` for every redis-py would break programs that catch `TRYAGAIN`.
- **Test.** `gateway::outages::software_that_cannot_be_changed_sees_an_outage_as_a_restart`.
- **Cost.** As after a restart of Valkey, a worker with `task_acks_late` may run its current tasks again.

**Left.** Independent testing found that a busy worker still exits, since its write in flight gets `UNKNOWN`.
`busy_celery_exits` shows it, and is expected to fail.

No fix was built. The errors that Celery outlives are redis-py's connection errors, for which a redis-py with retries sends the write again. That would turn an exit into a write that is applied twice.
