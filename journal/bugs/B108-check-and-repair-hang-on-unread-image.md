# B108: `check` and `repair` hang on a memory node whose disk hangs in reads

- **Found by** giving the fault of [B85](B85-status-hangs-on-unread-image.md) to the other commands that its fix names.
- **Shows as** no output from either in 50 s, while clients are served and `status` answers in 8 s.
- **Promise.** B85's fix has them give up on a member that has answered nothing for 5 s, and name it.
- **Cause**, by the code. Both first wait for a link with no limit: `check` in its first lines, and `repair` before its survey, as in `replace_empty_disks`. B85 found that a link's admission hangs. The reads of records in `check` have no limit either.
- **Fix.** Both try every member first, and fail, naming the one that hangs. A disk that begins to hang later still holds them until its node is stopped.
- **Test.** The last step of `cli::readiness::tools_name_a_memory_node_whose_disk_hangs_in_reads`, which fails without the fix. The script that showed the bug passed once with it.
