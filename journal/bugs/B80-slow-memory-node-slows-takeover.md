Status: open. It still showed in one run on `fc0a153`.

# B80: a memory node that is slightly slow makes a takeover last over 5 s

- **Found by** reading the rules of takeover against their code, and then killing owners on 0.3.0.
- **Showed as** waits of 7.5 to 7.7 s in 6 kills of 6 (3 runs), with one node of three at `--delay 30ms`, after an `MSET` of 16 MB. With only small values and no recent write
  (`--idle`): 5.3 s in 1 kill of 6. With no delay, or with 100 ms: under 0.1 s, 6 of 6. At 50 ms, with smaller writes or idle, the worst of 18 kills was 4.8 s.
- **Cause.** The heir walks both copies of the open run, a round trip a segment (`partition/src/log/replay.rs`, `walk`). `log/settle.rs` (`on_each`) stops waiting for a copy only if its node
  lags, which takes 60 ms (`pool/src/health.rs`, `LEAST_LAG`). 250 segments at 30 ms are 7.5 s. `cycle/urgency.rs` allows a tail of four times the index's segments.
- **Suggested fix.** Take the chain's links from the quicker copy, and read the slower copy's footers in parallel.
- **Test.** `tests/known-bugs/run BINARY B80` (`slow_node_slows_takeover`).
