# B94: after a leave, blocking redis-rs reported "unexpected end of file"

- **Found by** running redis-rs, with its defaults, through a join and a leave, as a test of the fixes for order and resent writes. It was a regression.
- **Showed as** 2 to 4 commands failing after the leave. No count was wrong.
- **Cause.** A slot that has come back is `MOVED` to the node itself, and [the connection is closed](../refusals-are-final.md). redis-rs answers `MOVED` by asking for the map on the connections that it has, and reports a failure of that.
- **Fix.** Its request gets no reply. The node answers all before it, takes nothing after it, and closes. redis-rs then connects anew and sends it again. None of a pipeline has run, because its slot is barred from the first request.
- **Not built:** `TRYAGAIN`, after which it sleeps for over a second; and closing its connections as soon as the slot is back, which races with the leaver's redirect.
- **Test.** `serving::refusals::a_slot_that_has_come_back_is_not_served_behind_its_redirect`.
