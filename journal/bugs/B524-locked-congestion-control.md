# B524: a route with a locked congestion control failed every connection

- **Found by** outside testing of 513b6629.
- **Showed as** "Operation not permitted", even for `init`.
- **Cause.** A refusal of Reno was fatal.
- **Fix.** It is only tuning, so the refusal is ignored.
- **Test.** `locked_congestion_control` in tests/known-bugs, since it needs a network namespace.
