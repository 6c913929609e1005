# Writes that arrive after their client has given up

A client that times out sends its write again, and goes on. If the first copy arrives after that, an old value comes back. RESP has no request id and no time stamp,
so a node has two signs: whatever held the bytes up also silenced their connection, and the client's hang-up is behind them.

| Option | Why not, or what it costs |
|---|---|
| Advise `SO_LINGER` 0 | Few libraries offer it, and it recalls nothing from a proxy or a paused node. |
| Ask the kernel how old the bytes are | It knows only when they arrived. A retransmission has a new time stamp. |
| Send a byte, which a closed socket answers with a reset | RESP2 has none that a client ignores. Some firewalls turn urgent data into plain data. |
| Refuse every write that comes with a hang-up | It ends `nc -N`, and misses a hang-up that is a moment behind. |
| Make every write wait for a hang-up | Busy connections would pay, though they cannot be late. |
| **After 150 ms of silence, the first write waits, and a hang-up within a second bars all writes** | Built. Since [B175](bugs/B175-write-behind-window-lands-late.md), any hang-up that is no early half-close does. |

The others were weighed on paper. TCP retransmits after 200 ms at the soonest, so any loss that outlasts a time-out is such a silence.

Linux puts the hang-up in the segment that it retransmits, if there is room, and a proxy passes it on at once. So a short burst waits 0.5 ms. After a full segment the sender waits
for an acknowledgement. The node sends one at once, and reads ahead in spells of 3 ms for as long as each brings a segment, 50 ms at most.

## Between nodes

The sender knows whether its client is still there, so the owner asks. At first it dropped the first write after a silence, and every order behind it, until the sender restarted from that write.
[Asking](#asking-the-front) has replaced that.

| Option | Why not, or what it costs |
|---|---|
| Return the write, and let its second copy through | The first version. The second copy can be late too ([B119](bugs/B119-second-copy-lands-late.md)), and a return stalls the partition's lane until all its reads are answered ([B111](bugs/B111-readers-hold-up-forwarding.md)). |
| Allow a delay that doubles at each return | A link that stalls a few times would be trusted. |
| Keep the write at the owner until the sender vouches for it | The sender's word is behind orders for which the owner may have no room. |
| Bound each order's age, by time stamps | No write would ever cross a link with a backlog. |
| **Drop from the doubted write on, and restart** | Built. To a lane it is only a delay. Pulses fill the round trip, so a slow link is crossed. |

The first and last were built, and the others weighed on paper.

### With no silence

A queue delays a write while bytes keep coming ([B139](bugs/B139-queued-write-lands-late.md)). No bound on its age would do: a client can give up at any moment after its 200 ms, and write again within one.
So the owner looks for the harm itself. The sender says when it last saw the client there, as the latest reading of the owner's clock that it had heard.
If the key has been written since by another way, the write goes back (`worker/recent_writes.rs`). That holds for any delay, and needs no two clocks to agree.

| Option | Why not, or what it costs |
|---|---|
| Only look at the client as the order leaves | Built, and kept. Alone it left 1 write of 243 undone, since sockets queue too. |
| Send back every write whose key was written meanwhile | None would reach a hot key. So one under 40 ms old is exempt, and so is a slot's second try. |
| Hold the key at the owner until the sender confirms | It would cover hot keys too, but a slow link would then stop the key for everyone. On paper. |
| Drop and restart, as for a silence | Under overload each hot key would have the whole channel sent again. On paper. |

### Asking the front

The second crossing was trusted, and could be late too. We meant simply to refuse it, but on paper that does not end. A write that waited 40 ms for a takeover is never young again, and on a hot key it is always overtaken.
So every move would have given errors on the busiest keys, and each refusal costs a connection.

Holding the key is exact: the write's place is fixed before its front is asked, so a client that is still there has written nothing ahead of it. We had rejected it as stopping the key for everyone.
But questions overlap, so it delays the key by a round trip and does not slow it; other sessions' reads pass; and a front that once takes over 0.5 s is not waited for during the next second, or until it has been quick again.
Only then is the write sent back, and the second time refused.

That made the rule for silences needless, but for one case: a front whose machine was paused does not know its writes' ages. So after a silence its times are ignored until it has answered a question,
and only keys that were written meanwhile are asked about. The front's word goes ahead of its queued orders, since the owner may have no room for those.
A scan counts as a write of its whole partition, because a flush also covers the keys that it does not find.

## Costs

- The first write after 150 ms of quiet takes 0.5 ms longer, or 3 ms if 1,200 bytes came with it, or up to 50 ms if its client goes on sending fast. Reads and busy connections pay nothing.
- Each write notes its keys in a table of 768 KiB a thread. A forwarded write that is over 40 ms old or follows a silence, to a key that others write, holds that key for a round trip
  and a reading of the pool's clocks ([B137](bugs/B137-woken-machine-forwards.md)). Throughput was not measured.
- A client that is quiet, writes, and closes without waiting for the reply gets `TRYAGAIN`, or never hears of it.

## What is left

No node can tell these from a client that is still waiting: a hang-up that is later than the wait or never comes; a client's link that delays everything evenly, with no silence;
and a connection's first request, if the connection is itself made late. A library that waits for the reply to a greeting cannot meet the last.
`tests/known-bugs/run BINARY B75` shows the first.
By the code, a write's age counts from when its node took it, so one that waited over 160 ms in its client's socket can pass for young.
