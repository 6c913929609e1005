# B191: deferral starved clients that await long pipelines

- **Status.** Fixed. It was in no release.
- **Found by** running two clients that await pipelines of 4,000 `INCR`s, beside 150 that await 3,000 `EXISTS` each.
- **Showed as** pipelines that took until the others stopped, 15 and over 30 s. Without [M9](../overload.md) they took 1.05 s.
- **Cause.** A third of a second's backlog was taken for overload. Those that were spared sent as fast as they were answered, so the deferred had only their sixteenth.
- **Wrong guess.** That clients which await their answers never have 128,000 requests under way on one node.
- **Options.** A bound on each deferred connection's wait would spend the capacity on late requests again. Sparing a backlog that does not grow misses any pipeline that is larger than its socket's buffer.
- **Fix.** Only a connection whose backlog has not emptied for about 5 s of fair service can be deferred. The same load then had no deferral, and pipelines took 1.7 s, or 1.9 through a gateway.
- **Cost.** Relief from a real overload begins after 7 to 18 s, where it took 1 to 3.
- **Test.** `no_pipeline_is_deferred_that_would_be_answered_within_seconds`, which failed before the fix.
