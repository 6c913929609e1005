# B441: redis-rs's `ConnectionManager` committed a watched transaction unchecked

- **Found by** outside testing of client libraries.
- **Showed as** a lost `SET`, when the gateway restarted between `WATCH` and `EXEC`, and another task used a clone of the manager.
- **Cause.** S70 trusted redis-rs in RESP2. The manager reports a break to whichever task meets it first, and reconnects for all. It greets as the safe plain clients do.
- **Fix.** No redis-rs watches without a `watch:` name. It has no option for a client's name, so a library's name that begins with `watch:` now counts too. That also lets its cluster clients and RESP3 watch, and removes the guess from who had asked for a slot map.
- **Tests.** `a_library_that_may_not_watch_commits_nothing_by_overlooking_the_refusal`, `named_watches`, and tests/clients/check_watches.py.
- **Cost.** Programs that watch with redis-rs get an error until they call `set_lib_name`, even those whose plain connection was safe.
