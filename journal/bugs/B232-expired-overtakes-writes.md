# B232: A key's `expired` overtakes the events of its earlier writes

- **Found by** outside testing of messages. A key that was written as its deadline passed had `expired`, `set`, `set`, and was gone.
- **Cause.** A batch told all its expiries first, and then finished its jobs, which post their own events.
- **Fix.** S89: a batch files each expiry under the job that found it, and tells it just before that job finishes.
- **Test.** `expired_follows_the_events_of_every_earlier_write`, in `serving`.
- **Cost.** None for a batch without expiries.
