# B421: In a script, `PUBLISH` returned 0

- **Found by** reading the manual against Valkey's behaviour. It is part of N20.
- **Cause:** Only the channel's owner knows the count, and a script's messages go there after it has been saved (S36).
- **Fix:** S119. A script that uses the result is suspended while that owner is asked, once for each channel. Lua's call frame shows whether it does.
- **Tests:** `a_script_is_told_how_many_subscriptions_its_message_is_for`, B439's test for an outage, and the drill `script-messages`.
- **Cost:** Such a script holds its slot for a round trip to each channel of another node. If that takes 2.5 s in all, it fails and changes nothing, and others fail at once until the owner answers. An owner of 65813d0e leaves patterns out of the count.

| Rejected | Why |
|---|---|
| `TRYAGAIN` for a count that does not come | It stalls the front's lane to the script's healthy partition (S16). |
| Undo the script, and let its front send it again with the counts | The same, for each such script. |
| Count only channels of the same node | The answer would change when slots move. |
