# B527: restarting a gateway refused connections for 2.5 s

- **Found by** outside testing of 513b6629.
- **Showed as** a port that stayed closed while the old process waited for one idle connection.
- **Cause.** S72 reads on for 3 s, so that no reset destroys a reply. systemd starts the next process only after the exit.
- **Fix.** Two. With the socket unit the port never closes (S224). And the wait ends once the kernel shows that the client has read everything: `SIOCOUTQ` for a Unix socket, and `sock_diag` for TCP on the same machine.
- **Not chosen.** To stop once the replies are acknowledged. They may lie unread, and a library drops them when its next write fails.
- **A trap.** An inherited queue may hold a write whose client gave up long ago, so it is dated from the boot (S145).
- **Limit.** A TCP peer that has read the close too may be a proxy that still holds replies, so it gets the full wait. So does one on another machine.
- **Test.** `with_a_listener_from_its_manager_it_restarts_without_refusing_anyone`, and `a_closed_connection_counts_as_read_only_once_its_client_has_read_all`.
