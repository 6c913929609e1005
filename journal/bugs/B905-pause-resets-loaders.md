# B905: a short pause made a gateway reset its bulk loaders, and redis-py applied writes twice

- **Found by** outside testing of the clients. 0.4.0 has it too.
- **Showed.** Twelve clients were each sending 50 MB of writes, and the gateway stopped for 0.3 s. Five were reset, with up to 292 `INCR`s run and unanswered. redis-py sent its pipeline again, and counters of 10,000 ended at up to 14,991.
- **Cause.** A waking front read every connection ahead, with no limit. Its buffers filled, and it closed the largest at once.
- **Fix.** S300. Reading ahead stops short of the limit. And full buffers no longer close a client that has a write in its burst: each long reply becomes `UNKNOWN`, and if it has sent far ahead, each remaining request is counted, dropped, and answered with an error. The first fix ended it instead ([B1135](B1135-full-buffers-make-redis-py-resend.md)).
- **The same mistake elsewhere.** For a second after a pause, a client that had half-closed was closed at once, with its writes unanswered. It now gets their answers.
- **What is left.** A client that does not read is still closed at once: if the buffers stay full of replies that have begun, if it is a subscriber that is too far behind, or by `CLIENT KILL`. Memory must be bounded, and nothing can be told to it.
- **Cost.** A loader whose search finds no room waits up to 2 s after a pause. Its writes then run, unless others have written their keys.
- **Tests.** `pause_resets_loaders`, and `closing::full_buffers_cost_a_slow_client_its_long_replies_and_not_those_of_its_writes`.
