# B98: a node that must fail does not exit while nobody reads its log

- **Found by** reading the fix of [B48](B48-unread-log-stops-node.md), and then on real processes.
- **Steps.** Give a compute node a full pipe as standard error. Pause it through `migrate --copies 2`, and wake it.
- **Showed as** a process that stays, and that a SIGTERM does not end, so that its supervisor does not start it again. By the code, any error that a node returns to `main` does the same.
- **Promise.** A node never waits for its log's reader, and one that slept through a migration exits.
- **Cause.** `main` prints the last error with `eprintln!`, past the queue.
- **Fix.** A node that has begun to exit ends within 3 s, whatever it is writing. So does one that panics, whose report waited in the same way. The queue alone would not do: when it is full, its library prints.
- **Test.** `cli::output::a_node_that_fails_exits_though_nobody_reads_why`, which fails without the fix.
