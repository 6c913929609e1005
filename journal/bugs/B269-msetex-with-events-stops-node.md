# B269: One `MSETEX` with events on, or a huge `SRANDMEMBER`, stalls a node

- **Found by** outside reading of the request path, and outside testing of collections. 32,000 keys took 3 s, and the node was replaced.
- **Cause.** Guessing events searched all arguments once for each key. Ranks were drawn in one library call. Neither could pause.
- **Fix.** Handlers name their events (B233), which become messages 256 at a time. Ranks are drawn in counted steps.
- **Test.** `a_write_of_many_keys_makes_its_events_in_short_turns`, which reads the node's count of processor time in long turns, and `msetex_with_events_stops_node` in tests/known-bugs. With the finder's sample of millions, another key now waits 82 ms, against 166 to 439.
- **Cost.** A thread reads its processor time at most every 10 ms.
