Status: open for want of a test that must pass. It no longer shows, in 3 runs (1 on `fc0a153`, 2 on `23d75a3`). `3394f80` removed `HOLD_DURING_TAKEOVER`.

# B74: after a kill, go-redis applies a pipeline's writes to healthy keys two or three times

- **Found by** running go-redis 9.17.2 through kills on 0.3.0. It was not tried on a Valkey cluster.
- **Showed as** `GET a; INCR b` on a healthy node's any-key port, with the owner of `a` killed: 6 kills of 6, in 2 runs. No connection closed, and the application saw success. The control passed.
- **Cause.** In `compute/src/routing/stalls.rs`, `HOLD_DURING_TAKEOVER` is 0, so a request gets `TRYAGAIN` at once if others follow it, and those run. go-redis resends the whole
  pipeline if its first reply is `TRYAGAIN`. Its cluster client has the same rule (`pipelineReadCmds`), which was not shown.
- **Suggested fix.** Hold the request as a lone one is held. A takeover needs under a second.
- **Test.** `tests/known-bugs/run BINARY B74` (`go_pipeline_applies_again`).
