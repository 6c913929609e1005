# B1001: after one `UNKNOWN`, a gateway refuses that connection's commands over healthy slots

- **Status.** Fixed. 0.4.0 has it too. No answer is wrong, and no data is lost.
- **Found by** outside testing of the core.
- **Shows as** `TRYAGAIN an earlier request on this connection was refused`, at once, for every `MGET`, `EXISTS` and `DEL` over several slots, though all their keys are served.
  It begins when a write of that connection gets the `UNKNOWN` that says "may yet be", and lasts for the whole outage of that write's key. `GET` of the same keys works, and so does another connection.
  The script freezes one memory node of a pool of one copy. By the code, a gateway that is cut off from one compute node does the same. A pooled connection stays open, so it fails whoever borrows it.
- **Promise.** docs/gateway.md: "A failed node delays only its own keys, and what is pipelined behind them", and `TRYAGAIN` comes when no node serves a key for 3 s. The README: other keys are unaffected.
- **Cause.** `keyed::in_order` (crates/front/src/commands/keyed.rs) bars a command whenever `refusals.open_writes > 0`, and does not ask `covers`. That rule was made for listings (B163), which no owner orders behind an open write.
  `spanning::run` uses the same function, though its parts are ordinary keyed orders in the connection's session.
- **Script.** `open_write_bars_healthy_keys.py`. It showed in 3 runs of 3, and in 1 of 1 on 0.4.0. The control, in which a read meets the outage, passed 2 of 2.
- **Fix.** An open write bars only what lists keys. A command that names its keys goes in its connection's session, where their owners order it.
- **Test.** The script.
