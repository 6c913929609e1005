# B455: an owed message dies with its gateway

- **Found by** the author of B439's fix.
- **Symptom.** A script whose channel is out of reach for 3 s is answered, and its message is lost silently if the gateway then dies.
- **Cause.** The only copy of a message whose script had been answered was in one process's memory.
- **Fix.** S141: [a script is answered only once its messages are posted](../a-script-waits-for-its-messages.md).
- **Tests.** B439's, and `answered_message_dies`. That stalls only the connections that carry the message: with all of the owner's stalled, the message comes.

## An owed message stopped its partition

- **Showed.** A node was paused and replaced while a script's message waited. It then refused that partition's requests for good.
- **Cause.** A replaced node sends no write that waited through its pause (S16), and this one could not be refused. So it came back for ever, and closed its lane each time.
- **Fix.** A script's message never counts as given up. It can overwrite nothing.
