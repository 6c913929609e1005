# B494: a test of late writes hung up too late

**Found by** CI's quick scripts, once, on a busy machine: `late_write_lands --between-nodes` got `OK` for the write that it meant to abandon.

**Cause,** by reading. The client must hang up 0.6 s after it sends, since its write lands after 0.8 s. But it began to count only when another client's write had been saved.
A sync of over 0.2 s thus kept it connected, and `OK` was the right answer.

**Fix.** The other client's reply is read after the hang-up, and is now checked. The delays and the verdict are the same.

**That could miss the bug.** The later writes still waited for that reply. After a sync of over 0.8 s they came behind the abandoned write, and hid it. The reply is now read after them.
