# B75: with the manual's go-redis tuning, half a second of packet loss undid an acknowledged SET

- **Found by** running go-redis 9.17.2 through short cuts of one node's port.
- **Showed as** `SET k 1` is OK, `SET k 2` is OK, `GET` gives 2, and later 1: 12 rounds of 12, with no error.
- **Cause.** The library times out, closes, and resends. Its kernel retransmits the first copy, with the hang-up, and the node ran it. Only after a pause did a node drop the requests of a client that had hung up.
- **Fix.** [A write that follows a silence must show that its client is still there](../late-writes.md) (`serving/late.rs`).
- **Cost.** See the decision: such a write waits 0.5 ms, or 3 ms if it is long.
- **Elsewhere.** The first copy can also be held up between two nodes. The owner returns writes that follow a silence on their channel, and their sender drops those whose clients have gone (`channel/silence.rs`).
- **Tests.** `serving::given_up::late`: all three.
- **A mistake in the first version** hid a write that was waiting in this way from the judgement after a pause. B3's test caught it.
- **Left.** `late_write_lands`: the hang-up is further behind the write than the wait, or never comes.
- **Why no more can be done.** Up to the moment when the hang-up arrives, the node has seen exactly what a live client sends after a pause: the same bytes, at the same times. It must answer that client, and so must run this write.
  A longer wait only moves the limit, and every quiet client pays it. Refusing a write whose key was written during the silence would refuse most writes of quiet clients. A cure needs a request id or a deadline from the client, and RESP has neither.

## The argument, checked

It holds wherever the hang-up can be withheld: behind a proxy, or with a library that gives up and keeps its connection. It assumes that the node only listens, though. With nothing in between, a node could hold the key,
send a byte, and run the write once the client's kernel has acknowledged that and not reset. RESP2 has no byte to spare, so TCP's urgent data was tried, on loopback:

- a blocking client's kernel delayed the acknowledgement by 44 ms, which every write would pay;
- with a reply still unread, the probe entered the stream: the client read `+OK!+OK!+OK`.

So that is no fix. Only something that stays beside the client, and knows which request replaces which, can prevent it.

Valkey 9.1, syncing every write, ended with the old value in 3 runs of 3 (`python3 -m loads.on_valkey valkey-server late_write_lands`). It also did in the control, where the hang-up comes with the write, and Tenure refuses it.
