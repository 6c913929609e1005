# B396: in a numbered database, a command that had waited used another key

- **Found by** an independent attempt to break B238's fix. No release had it.
- **Showed as** an acknowledged `FCALL` whose write was absent, and a `BLPOP` that gave null for a list with a job.
- **Cause.** A call that had been parked already had its prefix. The wait for a hang-up made a new call of its request, and renamed that.
- **Fix.** The wait is given the call itself.
- **Test.** `a_command_that_waited_for_its_turn_and_then_for_a_hang_up_keeps_its_key`.
- **Cost.** None.
