# B1002: on a narrow link that carries large values, a gateway never completes a doubted write

- **Status.** Open. 0.4.0 has it too. No answer is wrong, and no data is lost.
- **Found by** outside testing of the core.
- **Shows as** a write that is never answered, with no fault. A gateway has 10 Mbit a second to its node, and two of its clients store values of 4 MB. One `INCR` of a key that others write too had no answer after 40 s, while 13 large values passed it.
  An `INCR` of a key of its own takes 5 s. Each try also stops that key for 2 s for every other client, at any node.
  It needs no shared key: if anybody runs `SCAN` meanwhile, the large values starve each other too, and the link carries only repeats.
  It takes orders that need over 2 s on the link. Values of 1 MB passed. By the code, requests of 16 MiB do it below 64 Mbit, and so do long replies, behind which the doubt waits.
- **Promise.** docs/gateway.md: a write that another has overtaken "takes a second round trip", and other clients' writes of its key "can wait 0.5 s". docs/promises.md: a client "starves no other".
- **Cause.** S22 doubts the write, and S108 waits 2 s for the gateway's word (`LONGEST_WAIT` in crates/owner/src/overtaking.rs). `send` in crates/front/src/forward/sending.rs puts notices only between orders, so the word waits behind the next long one.
  The owner answers `Overtaken`, though it hears the gateway's bytes all the time. A gateway then sends the write again (`settle_without_reply`), where it is doubted again, behind the next long order.
  A scan leaves `Mark::AllOfPartition`, which has every write of that partition doubted. The script `distant_gateway_never_writes` has the same loop for a long link, which is fixed.
- **Script.** `word_waits_behind_long_order.py`. It showed in 2 runs of 2, and in 1 of 1 each with `--shaped`, with `--shaped --scans`, and on 0.4.0. The control passed 2 of 2.
- **Suggested fix.** Let notices and doubts pass a long message, by sending that in pieces or on a connection of its own.
  Without a new protocol: once a write has come back `Overtaken`, have the channel start no long order until that write's word has left. Keep the repeat itself behind the orders that have begun.
