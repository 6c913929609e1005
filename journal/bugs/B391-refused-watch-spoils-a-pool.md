# B391: a refused `WATCH` failed an unrelated transaction

- **Found by** an independent attempt to break B237's fix. No release had it.
- **Showed as** a `WatchError` for a plain redis-py pipeline, after an outage.
- **Cause.** redis-py returns the connection to its pool with no `UNWATCH`.
- **Fix.** `TRYAGAIN` spoils only a transaction on that slot. One on another slot would have got `CROSSSLOT` after a successful `WATCH`, so it is not that watch's. Trusting libraries that raise the error, as was suggested, would be a guess about the program.
- **Test.** `serving::transactions::a_watch_that_an_outage_refused_spoils_only_its_own_slot`.
- **Cost.** A plain transaction on the same slot still gets one null.
