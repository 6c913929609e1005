# B455: an owed message dies with its gateway

- **Found by** the author of B439's fix.
- **Symptom.** By the code: a script whose channel is out of reach for 3 s is answered (S118), and its message is lost silently if the gateway then dies.
- **Open.** The fix stays, because the old bug lost popped data with one fault. No script shows it yet: with a proxy before the channel's owner stalled, the message came, and with it cut, the subscriber was disconnected.
