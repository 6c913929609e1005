# No planner was elected on a pool over 200 ms away

- **Found by** fault testing with `--delay 250ms`. The slot map stayed empty, and the log said nothing.
- **Cause.** A candidate had 200 ms for each keeper, to read the log and append to it. So the append was never sent. Full links would do the same.
- **Fix.** It waits for a keeper unless that one lags behind the others, as a joiner does. After 5 s it moves on regardless, because of two keepers that hang neither lags behind the other.
- **Test.** `serving::fleet_health::a_planner_is_elected_on_a_slow_pool`.
