# B915: the feed loses lines where its pipe is a socket

- **Status.** Fixed. It is as old as the feed.
- **Found by** a review of the code against its outside sources. Node.js and ksh93 make a pair of sockets for a pipe.
- **Shows as** lines that are never handled once a consumer has died, since the cursor file had passed them.
- **Cause.** `Output` waited for its reader (H17) only at a true pipe.
- **Fix.** It waits at a Unix socket too, by `SIOCOUTQ`. A reader that closes empties that queue, so it also asks for the error which the kernel leaves then. Nothing shows what a TCP socket's reader has taken, so `--cursor-file` is refused there.
  With `--since` and `--resync`, the first cursor was saved before the `gap` lines had been taken. It now waits for those.
- **Cost.** A feed into a TCP socket must use `--after`.
- **Test.** `nothing_is_lost_to_a_reader_that_leaves_a_socket`.
