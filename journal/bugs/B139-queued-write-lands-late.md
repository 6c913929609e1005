# B139: a write that queues between two nodes lands after its client gave up, and puts an old value back

- **Status.** Open. It shows on 0.3.0 too.
- **Found by** testing the premise of [the guard against late writes](../late-writes.md), that whatever holds a write up also silences its channel. A queue does not. No fault is needed.
- **Shows as** acknowledged `SET`s being undone: after 188 of 246, 145 of 215 and 141 of 215 time-outs, and after none in a fourth run. Other clients were writing values of 1 MB through the same any-key port.
  The client had the manual's time-out of 0.2 s, closed its connection, and wrote a newer value through another node. With the large values sent straight to the owner, none of 84 was undone.
- **Promise.** Each key is linearizable, and the copy that a client gave up on must not land after its later writes.
- **Cause.** Orders cross a channel in order, and the owner reads a large one only when it has room (`make_room` in `forward/peer.rs`). A small write waits behind them for longer than the time-out, while bytes keep coming.
  So `Silence` sees no gap of 150 ms, and the permit stays good. The forwarder has seen the hang-up by then, but `send` writes queued orders without looking. By the code, relays and a flush's deletes are open to the same.
- **Suggested fix.** Bound a write's age, and not the gaps: have the owner raise its count every 50 ms or so on a busy channel, and return a write that quotes one from over 150 ms before. Let small orders pass large ones of
  other sessions, or they would be returned for ever. Dropping unsent orders of clients that have hung up helps, but misses those in the sockets.
- **Script.** `queued_write_lands_late`.
