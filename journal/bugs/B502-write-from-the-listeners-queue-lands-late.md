# B502: a write that timed out in the listener's queue undid a later one

- **Found by** a recorded load under faults.
- **Showed.** A client connected to a gateway or node that was starting, or busy with 3,000 other callers. It sent `SET k old`, timed out and closed. `SET k new` was acknowledged, and k then went back.
- **Cause.** A connection was dated from its accept. The write and the hang-up then seemed to have come together, as a half-close does.
- **Fix.** It is dated from when the listener's queue was last seen empty (S145).
- **Test.** The drill `given-up-writes`, which catches the sabotage `S145`.
