# B988: going back to 0.4.0 left a systemd machine with no gateway

- **Status.** The changelog's steps are corrected. No code changed, since the fault is in what 0.4.0 cannot do.
- **Found by** outside testing of the operator's tools.
- **Showed as** "Address already in use", and clients that got no reply from the socket that systemd held.
- **Cause.** Step 1 installed `tenure-gateway.socket`, and only 0.5.0 takes its sockets from systemd.
- **Fix.** The socket is installed in step 3, and disabled before going back.
- **Test.** None. The steps have not been run under systemd.
