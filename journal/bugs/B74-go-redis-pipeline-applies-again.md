# B74: after a kill, go-redis applied a pipeline's writes to healthy keys two or three times

- **Found by** running go-redis 9.17.2 through kills on 0.3.0.
- **Showed as** `GET a; INCR b` on a healthy node's any-key port counting too far when the owner of `a` was killed: 6 kills of 6. The application saw success.
- **Cause.** A request with others behind it got `TRYAGAIN` at once during a takeover, and those ran. go-redis sends a whole pipeline again if its first reply is `TRYAGAIN`.
- **Fix.** That of [B23](B23-write-overtakes-refusal.md): requests are held through a takeover.
- **Not covered:** an outage of over 3 s still ends in `TRYAGAIN`.
- **Test.** `serving::given_up::bursts::a_read_at_the_front_of_a_pipeline_waits_for_the_heir`, which fails on 0.3.0.
