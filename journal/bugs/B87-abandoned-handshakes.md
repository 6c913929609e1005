# B87: thousands of TLS handshakes at once delayed a node's open connections

- **Found by** flooding one compute node with connections, on 0.3.0 and 0.2.2.
- **Showed as** waits of 0.9 to 1.4 s while 6,000 clients began handshakes and gave up. In another harness they were up to 3.8 s.
- **Cause.** All connections were visited in one rotation, so a request waited behind every handshake that had come before it. Each cost a signature, even if its client had gone.
- **Fix.** Connections that have sent no request yet have a rotation and a time slice of their own. A hello whose sender has hung up is not answered.
- **Options.** Dropping abandoned handshakes alone does nothing about clients that stay. Threads for handshakes would need a hand-over of each session, and a node has one core a thread.
- **Costs.** During a flood, each turn has up to 4 ms of handshakes. New connections, other nodes' included, still queue behind each other.
- **Tests.** `security::an_open_connection_does_not_wait_behind_handshakes` in the command-line tests, and `a_caller_that_has_hung_up_gets_no_handshake` in the TLS layer's.
