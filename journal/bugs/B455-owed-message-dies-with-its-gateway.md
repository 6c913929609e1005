# B455: an owed message dies with its gateway

- **Found by** the author of B439's fix.
- **Symptom.** A script whose channel is out of reach for 3 s is answered (S118), and its message is lost silently if the gateway then dies.
- **Open.** The fix stays, because the old bug lost popped data with one fault. No fix has been tried.
- **Test.** `owed_message_dies`, which is expected to fail. It stalls only the connections that carry the message: with all of the owner's stalled, the message comes.
