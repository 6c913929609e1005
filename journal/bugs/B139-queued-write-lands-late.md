# B139: a write that queues between two nodes lands after its client gave up, and puts an old value back

- **Status.** Fixed, in two steps. It shows on 0.3.0 too.
- **Found by** testing the premise of [the guard against late writes](../late-writes.md), that whatever holds a write up also silences its channel. A queue does not. No fault is needed.
- **Shows as** acknowledged `SET`s being undone: after 188 of 246, 145 of 215 and 141 of 215 time-outs, and after none in a fourth run. Other clients were writing values of 1 MB through the same any-key port.
  The client had the manual's time-out of 0.2 s, closed its connection, and wrote a newer value through another node. With the large values sent straight to the owner, none of 84 was undone.
- **Promise.** Each key is linearizable, and the copy that a client gave up on must not land after its later writes.
- **Cause.** Orders cross a channel in order, and the owner reads a large one only when it has room (`make_room` in `forward/peer.rs`). A small write waits behind them for longer than the time-out, while bytes keep coming.
  So `Silence` sees no gap of 150 ms, and the permit stays good. The forwarder has seen the hang-up by then, but `send` writes queued orders without looking. By the code, relays and a flush's deletes are open to the same.
- **Fix.** The sender looks at the client as the order leaves, and the owner sends back a write whose key has been written since by another way. [The decision](../late-writes.md#with-no-silence) has the options and costs.
  The owner looks as it gives the write to its store, so that also covers a wait in its own lanes, or between its threads.
- **What failed.** The sender's look alone left 1 of 243 undone.
- **Test.** `given_up::late::a_write_that_queues_for_a_narrow_link_does_not_run_once_its_client_has_gone`, with the queue in the node and in the sockets.
  `writes_cross_a_slow_link_to_a_key_that_others_keep_writing` guards against the fix starving a hot key.
- **Left at first.** `late_write_lands --between-nodes`: a write to a key that others keep writing was trusted on its second crossing.
- **Why no small fix was left.** News of a hang-up crosses the same link, behind the write. So when the write arrives, and the key has been written since it left, the owner cannot tell another client's write from this client's next.
  It can run it, which is the bug. It can send it back every time, and then no write reaches a busy key over a slow link, nor many others under overload, since the table confuses keys.
  Or it can stop the key for everyone during a round trip of that link, which lets one slow node stall a healthy owner's busiest keys. More tries only move the limit.
- **Second fix.** The third way, with a bound: the write keeps its place while its front is asked, and only its own key's writes wait, for 0.5 s at most (S22). [The decision](../late-writes.md#asking-the-front) has the reasons.
  `a_write_to_a_key_that_others_write_is_never_trusted_after_its_client_has_gone` fails on 9493c1a, with a time-out of 450 ms.
- **Between the threads of one node,** a client's own write had no such guard: [B162](B162-write-passed-between-threads.md).
- **Keys that a request does not name.** Once scripts could use undeclared keys, S22 missed them: a late script undid a newer `SET`, and a late `SET` a newer script.
  Orders now leave marks for their keys, slots and partition (`owner/src/marks.rs`). A script counts as all of its slot, and a scan as all of its partition. `SORT` and `GEORADIUS` name what they store.
  - Marks alone were not enough. The store let another connection's write pass a script that had not yet reached the key, which needs no forwarding. So a slot's writes now wait behind a waiting script that may write (S33).
    Such scripts then loaded their keys one after another: 64 clients on cold keys of one slot fell from 36,000 a second to 14,000, and with pipelines from 49,000 to 22,000.
    So the next 32 now load their declared keys while they wait, which gave 34,000 and 70,000 (one run each). Undeclared cold keys still take turns, at about 6,000 a second.
    Refusing the script instead would need its front's word in the middle of its run.
  - A flush passed both a doubted write and one that was being saved, since it deletes only what it lists. A scan now waits for both.
  - The three tests in `given_up::unnamed_keys` fail without the fix.
