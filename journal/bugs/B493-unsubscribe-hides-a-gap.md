# B493: `UNSUBSCRIBE` is confirmed without an earlier message

**Found by** an independent check of recorded requests. **Open:** no fix was tried.

**How it showed.** A gateway's link to a channel's node stalls, and a `PUBLISH` there returns 1. The subscriber then unsubscribes,
and after 3.85 s gets its confirmation with no message, against S135. That showed in 3 runs of 3, and not without the stall.
The connection seems to be closed afterwards.

**Cause,** by reading. The change is confirmed even when catching up with the channel's node has failed.
That calls `Clients::end`, which still sends the replies of all that has run. The request should get an error instead.

**Test.** `unsubscribe_hides_a_gap`, which is expected to fail.
