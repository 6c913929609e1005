# B1003: short pauses stopped a gateway altogether, if clients kept connecting

- **Found by** outside testing of the core. 0.4.0 has it too.
- **Showed** as `TRYAGAIN` and waits of over 3 s, at a gateway that was paused for 0.2 s in each 0.8 s.
- **Cause.** After a pause nothing was forwarded until no caller had come for 10 ms, or for 1 s. A few hundred connections a second left no such gap, and the next pause came first.
- **Fix.** Only the callers that were queued matter. So the wait ends once a turn has not filled its share of accepts.
- **Test.** `pauses_stop_a_gateway`.
