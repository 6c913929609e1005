# B279: over TLS, `QUIT` cut off a slow reader's last replies

- **Found by** outside testing of what the code assumes of its libraries.
- **Showed as** 4 of 120 connections that ended a few replies early.
- **Cause.** TLS reports bytes as written that it only holds, and kept them for 5 s after a close.
- **Fix.** Closing the sending half would block until TLS has flushed, and a connection ends only after that (S72).
- **Test.** `sending_is_not_finished_while_the_layer_holds_any_of_it`, in `tenure-tls`.
- **Cost.** None known.
