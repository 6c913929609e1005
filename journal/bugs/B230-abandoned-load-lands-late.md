# B230: an abandoned `FUNCTION LOAD` undid its client's later `FUNCTION DELETE`

- **Found by** outside testing of messages.
- **Showed as** a deleted library that came back, once a gateway's stalled link had healed.
- **Cause.** The catalog's changes were sent with no client, so the rules for abandoned writes missed them.
- **Fix.** S63, for `CONFIG SET` too. Naming the client, as was suggested, is not enough. The later command may find nothing to change, as a flush of no libraries does, and then, by the code, nothing would stop a load that had already left its front. So such a command writes the catalog too.
- **Tests.** The drill `abandoned-load`, which fails with either half sabotaged. Its first form stalled the replies and not the requests, and caught only one.
- **Cost.** A command that changes nothing costs one write, and a full pool may refuse it.
