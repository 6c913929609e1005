# Deciding that a write's client has given up

This is the rule of 0.5.0. [The order of events](giving-up-by-order.md) has since replaced all of it but the search behind a backlog.

[Late writes](late-writes.md) says why a hang-up is the only sign. Five bugs then showed that the sign was read in too many places:
[B470](bugs/B470-busy-woken-node-misses-a-hang-up.md) (B505), [B495](bugs/B495-write-behind-a-slow-command-lands-late.md) (B503), [B502](bugs/B502-write-from-the-listeners-queue-lands-late.md),
[B504](bugs/B504-detained-write-lands-late.md), and before them [B463](bugs/B463-write-awaiting-note-lands-late.md).

An early hang-up counted as a half-close for ever, and five callers each added their own limit of 100 ms: held writes, parked ones, forwarded ones, flushes and changes of the catalog.
Three loops looked for a hang-up behind a backlog, each with its own clock. A new kind of wait got none of this unless its author remembered.

## A hang-up that has been seen

| Option | Why not, or what it costs |
|---|---|
| Add the limit to `defer` and to detention | The next kind of wait would lack it again. |
| Refuse every write that comes with a hang-up | It ends `echo SET k v \| nc -N`. |
| One limit of 100 ms from the pipeline's start | A time-out of 200 ms can show 50 ms after a request that was taken late. |
| One limit of 40 ms | On a busy machine, a short half-closed pipeline would often fail. |
| **Both limits, in the function that every write already asks** | Built. A half-closed pipeline no longer outlasts a stall. A live client pays one more test of a field, and no reading of the clock. |

## When a connection came

| Option | Why not, or what it costs |
|---|---|
| Ask the kernel, by `TCP_INFO` | Unix sockets have none, and it dates only the last bytes. |
| When the listener became readable | That is late by a turn of any length. |
| **When its queue was last seen empty** | Built. It is never late. It is up to 50 ms early on an idle front, so it only decides whether there was a silence. |

## A hang-up behind a backlog

One search now serves a silence, a barrier, the listener's queue and a pause. It ends at a hang-up, at 32 MiB, or after a spell of 3 ms that began and ended with an empty socket and brought under 32 KiB.
Clocks limit only the wait for a sender that the front has caught up with.

- **A wrong first try** did not look at the socket at a spell's end, and trusted the bytes that the spell had read. B470's test then failed 2 runs of 20 on busy cores.
  A read fills only what is left of the last piece, so it can be short with the socket full. A trace showed reads of 11 to 28 KB, with 260 to 360 KB unread. With the look, 54 runs of 54 passed.
- **Disowning every connection whose socket is full at waking** cannot leak, but refuses bulk loads (B276). It was not needed.
- **Disowning whenever there is no memory to read ahead** would refuse bulk loads after any stall of the pool. So that is done only if the front kept the requests waiting at a barrier, in its listener's queue or through a pause.
  Even that refused any three loaders at once, so searches now [take turns](bugs/B561-waiting-loaders-are-refused.md).

Only the built rows were tried. Throughput was not measured.

## What is left

- A client that closes without waiting for replies is excused for 100 ms from when its pipeline was taken, which can be 150 ms after it was sent.
- A hang-up behind a backlog is not looked for if no single wait reached 150 ms, nor for writes that are already held when a lane stalls.
- A sender that stops for 50 ms looks like one that has finished, and so does one that trickles for over 1 s.
