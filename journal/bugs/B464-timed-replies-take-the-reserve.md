# B464: scripts that only read `TIME` and a long value took a full pool's reserve

- **Found by** outside testing of B224's fix.
- **Showed as** another client's `DEL` that waited over 4 s, and was refused.
- **Cause.** Any job that waited for the staged batch was taken to have changed something, and so had its long reply saved. S123 and S124 make others wait for it too.
- **Fix.** In a tight pool, a long reply is saved only for a job that has staged changes of its own.
- **Test.** `reading_the_time_earns_a_long_reply_no_room_in_a_full_pool` in `tenure-store`.
- **Cost.** In a tight pool such a job gets `UNKNOWN` if its answer is lost, like others that change nothing.
