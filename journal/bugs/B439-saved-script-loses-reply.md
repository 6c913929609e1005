# B439: Another key's refusal destroyed a saved script's reply

- **Found by** outside testing of the fix for B397.
- **Showed:** a script popped a job and published, on a healthy node. It got an error, so nobody had the job.
- **Cause:** Its message was dropped for a refused write in any slot. And a gateway connection's second outage barred every message since its first.
- **Fix:** A script's message is barred only by a refusal in its channel's slot. Each outage bars only what is behind it.
- **Tests:** `no_refusal_asks_for_a_saved_write_to_be_sent_again` and `a_message_between_a_lift_and_the_next_refusal_is_not_barred`.
- **Cost:** A script's message can pass a refused write of another slot, as in 65813d0e.

## When the channel itself is out of reach

- **Cause:** After 3 s its message was refused, and the only place for that error was the script's reply.
- **First fix, since deleted:** The script was answered, and its message was owed. Beyond 32 MiB of those the error still replaced the reply, and an owed message could be lost ([B455](B455-owed-message-dies-with-its-gateway.md)).
- **Fix:** S141 and S142. The reply waits for the messages, and the slot's next scripts are refused meanwhile. [The decision](../a-script-waits-for-its-messages.md) has the options.
- **Tests:** `a_script_whose_channel_is_out_of_reach_keeps_its_reply_or_changes_nothing`, which also sends 40 MB, and the drill `script-messages`.
