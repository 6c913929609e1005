Status: open. It showed in 2 runs of 2 on `8dd6fd5`.

# B98: a node that must fail does not exit while nobody reads its log

- **Found by** reading the fix of [B48](B48-unread-log-stops-node.md), and then on real processes.
- **Steps.** Give a compute node a full pipe as standard error. Pause it through `migrate --copies 2`, and wake it.
- **Showed as** a process that stays, and that a SIGTERM does not end, so that its supervisor does not start it again. By the code, any error that a node returns to `main` does the same.
- **Promise.** A node never waits for its log's reader, and one that slept through a migration exits.
- **Cause.** `main` prints the last error with `eprintln!`, past the queue.
- **Suggested fix.** For a node, send that line through the queue, before `logging::finish`.
- **Test.** `tests/known-bugs/run BINARY B98` (`unread_log_stops_exit`).
