Status: open. It still showed in one run on `fc0a153`, with a wait of 1.0 s. The script has 15,000 clients, since 6,000 cost only 0.33 s in it.

# B87: thousands of TLS handshakes at once delay a node's open connections

- **Found by** flooding one compute node with connections, on 0.3.0 and 0.2.2.
- **Showed as** waits of 0.9 to 1.4 s while 6,000 clients began handshakes and gave up. In another harness they were up to 3.8 s.
- **Cause.** Not traced. Handshakes run on the serving threads.
- **Suggested fix.** Give handshakes a share of each turn of the thread, and drop those whose client has hung up.
- **Test.** `tests/known-bugs/run BINARY B87` (`abandoned_handshakes`).
