Status: open. It still showed in one run on `fc0a153`.

# B85: status hangs while one memory node cannot read its image

- **Found by** filling and hanging the disks of real memory nodes, on 0.3.0. The cause is from reading the code.
- **Showed as** no output in 30 s, while clients were served, after one node of three restarted with its reads hanging. 2 of 2, and the control passed. With reads of 1.5 s each it took over 4 s (one run).
- **Cause.** The node's heartbeats keep the link alive, and the survey's reads (`tenure/src/survey/mod.rs`) have no time limit.
- **Suggested fix.** Limit them, and report the node.
- **Test.** `tests/known-bugs/run BINARY B85` (`status_hangs_on_unread_image`).
