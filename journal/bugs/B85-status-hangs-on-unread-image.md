# B85: status hangs while one memory node cannot read its image

- **Found by** filling and hanging the disks of real memory nodes, on 0.3.0. The cause is from reading the code.
- **Showed as** no output in 30 s, while clients were served, after one node of three restarted with its reads hanging. 2 of 2, and the control passed. With reads of 1.5 s each it took over 4 s (one run).
- **Cause.** The node's heartbeats keep the link alive, and the survey's reads (`tenure/src/survey/mod.rs`) have no time limit.
- **Fix.** The reads of headers and seats that `status`, `top`, `repair` and `check` make give up on a member that has answered nothing for 5 s, and name it. A slow link that still answers is waited for.
- **A hole in that (B108)**, found by testing the fix: `check` and `repair` hung in other reads. They now try every member first, and fail, naming it. A disk that begins to hang later still holds them until its node is stopped.
- **Wrong guesses.** A limit on the reads alone did not help, because the link's admission hung first. A proxy that swallows requests is no stand-in for the disk: the node sends heartbeats only while it owes replies.
- **Test.** `cli::readiness::tools_name_a_memory_node_whose_disk_hangs_in_reads`, which hangs without the fix.
