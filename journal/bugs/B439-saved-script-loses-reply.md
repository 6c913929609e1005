# B439: Another key's refusal destroyed a saved script's reply

- **Found by** outside testing of the fix for B397.
- **Showed:** a script popped a job and published, on a healthy node. It got an error, so nobody had the job.
- **Cause:** Its message was dropped for a refused write in any slot. And a gateway connection's second outage barred every message since its first.
- **Fix:** A script's message is barred only by a refusal in its channel's slot. Each outage bars only what is behind it.
- **Tests:** `no_refusal_asks_for_a_saved_write_to_be_sent_again` and `a_message_between_a_lift_and_the_next_refusal_is_not_barred`.
- **Cost:** A script's message can pass a refused write of another slot, as in 65813d0e.
- **Left:** If the channel itself is out of reach for 3 s, the error still replaces the script's reply.
