# B439: Another key's refusal destroyed a saved script's reply

- **Found by** outside testing of the fix for B397.
- **Showed:** a script popped a job and published, on a healthy node. It got an error, so nobody had the job.
- **Cause:** Its message was dropped for a refused write in any slot. And a gateway connection's second outage barred every message since its first.
- **Fix:** A script's message is barred only by a refusal in its channel's slot. Each outage bars only what is behind it.
- **Tests:** `no_refusal_asks_for_a_saved_write_to_be_sent_again` and `a_message_between_a_lift_and_the_next_refusal_is_not_barred`.
- **Cost:** A script's message can pass a refused write of another slot, as in 65813d0e.

## When the channel itself is out of reach

- **Cause:** After 3 s its message was refused, and the only place for that error was the script's reply.
- **Fix:** S118. The script is answered, and the message is owed: it stays in its lane until its channel can be reached. A front that stops cleanly waits for such messages as it does for clients.
- **Tests:** `a_script_whose_channel_is_out_of_reach_keeps_its_reply_or_changes_nothing`, and the drill `script-messages`, which checks that owed messages come once and in order.
- **Cost:** In an outage, a script is answered before its messages are sent. They no longer give way to an earlier request of their channel's slot that was refused, so a `PUBLISH` that is sent again comes after them.
- **Rejected:** Holding the reply until the outage ends, since the client's time-out would lose it. Asking the channel's owner before every script is saved, which costs a round trip and only narrows the window.

**Left.**

- A front owes at most 32 MiB, or about 20,000 small messages. Beyond that, or if a message is too large, the error still replaces the reply. `script_owes_too_much` is expected to fail.
- From the code: an owed message is dropped if its front ends first, or if it may have been delivered and a minute has passed. Subscribers that could reach the channel's owner all along are not told. Only a queue in the pool would close this.
