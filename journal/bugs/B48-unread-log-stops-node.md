# B48 (K18): an unread log stopped a node

- **Found by** reading the code, and then by stalling a pipe's reader before a takeover.
- **Cause.** Serving threads wrote to standard error themselves.
- **Fix.** A node's lines go through a bounded queue to a thread of their own. What does not fit is dropped and counted. An exit waits a second for the rest.
- **Costs.** A node that is killed may lose its last lines.
- **Test.** `cli::output::a_node_whose_log_nobody_reads_serves_and_leaves`, which fails on 0.3.0.
