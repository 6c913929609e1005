# Late writes, by the order of events

A client gives a write up by closing its connection, and goes on with another. [The earlier rule](giving-up.md) refused a write once its client's hang-up had been seen, unless the hang-up was young enough to be a half-close.
That kind had about 35 bugs. Ages need clocks, and each way of dating had a hole: [B901](bugs/B901-slow-bulletin-hides-a-pause.md) and [B902](bugs/B902-slow-clock-hides-a-pause.md) got past the fixes of B750 to B754.
[B900](bugs/B900-write-in-the-same-turn-lands-late.md) needed no fault. Only the gateway's S23, which had no clock, held in the same tests.

## The rule

**A write does not run behind another connection's write of its key, unless its client was seen connected after that one.** Where the order is unknown, there was such a write.

| The client | Was last seen | What is done |
|---|---|---|
| Has not hung up | When this turn began, since a turn's events tell of every earlier hang-up | If another connection has written the slot in this turn, the kernel is asked |
| Has hung up or half-closed | When it connected, or rather when the listener's queue was last empty | The write runs unless another has written its key since |

A node's own owner asks as it admits the write. A front asks as the write leaves, about its own connections. For other fronts' writes it sends the last reading of the owner's clock that it had heard before that moment (S22).
The reading only names a point in the owner's order, so either clock may stand still. A partition's arrival counts as a write of all its keys, a flush's scan as one of its partition, and a script as one of its slot.

## The model

`crates/model/src/giving_up.rs` was checked before the rule was built. Any process may pause between any two steps. The later write goes through the same front, another one, or a former owner, and the earlier one is forwarded or not.
The six cases have 168 to 851 states. In all, no write is undone, and none is refused unless another was sent. Each of eight flaws breaks it.
Two of those were in 0.5.0 unnoticed: going by the turn's events alone (B900), and naming a reading that was heard in this turn, which a margin of 50 ms had covered for most writes.
It does not have hang-ups that are held back, nor more than one key.

## Options

| Option | Why not |
|---|---|
| Keep both bounds of each clock's reading, as the finds suggest | It is one more dating, and leaves B900 and a pool on one machine. |
| Date a hang-up from the last turn that showed none, as the gateway did | A retransmission brings a write and its close together, long after both were sent. The excuse by age had refused those, so the rule must too. Hence "when it connected". |
| S23's table of slots, on nodes too | A busy node writes every slot several times a second, so nearly every half-closed write would be refused. The owner's 32,768 buckets of keys had the same fault, and also took a pipeline's own keys for another's. |
| Look each write's key up as it is admitted | That is a miss in the processor's cache for every write. Only this turn matters for a client that is connected, so 64 KiB of slots serve as a filter. |
| Tell a close from a half-close, by sending a byte | [A proxy does not pass the reset on](assumptions.md), and a reply's first byte already says whether it succeeded. |
| Let the owner push readings to idle fronts | A link that works only one way would then look healthy. So the front asks. |

Keys that lose their bucket go to a ring of 131,072, linked by bucket. So the answer is exact for at least that many writes. Beyond them it is "yes", unless all were the asker's own.

## What it costs

These are counted from the code. The main job was not timed for this note.

| For each write | System calls | Round trips | Memory touched |
|---|---|---|---|
| To the key's owner | None, unless another connection wrote one of its four slots in this turn. Then one `poll`, which serves the connection until another writes again | None. A half-closed connection saves the one that checked the clock | 16 bytes of the filter, and 32 of the ring, in sequence. One bucket fewer |
| Forwarded | The same at the front | As before: one if another front wrote the key since the reading. That is now up to a turn older, but has no margin | The front notes keys, where a gateway noted slots |

Reads pay nothing. Each thread has up to 6 MiB more for each of its two tables. An idle channel asks for a reading once a second, or less often if its front has over four. A gateway opens its channels at once in a fleet of up to eight.

## What was won back

A half-closed pipeline whose keys nobody else writes runs whole, however slow the pool and whenever it began (B118, B997). So does a flush (B158), unless a partition moves.
A time-out may be of any length (B560), and the whole cluster may be on one paused machine (B751). Both assumptions have gone, and so have the excuses of 40 and 100 ms, a permit's age, S291 and S292.

## What is left, and why

- **A close that has not arrived.** No rule can see it. A proxy or a slow network can hold it back, and so can a pipeline that is longer than the sockets hold, from about 100 KB.
  The searches (S146, S301) and the checks for a pause (S280, S293, S294) stay, to find those. They go by time, and can only add doubt. They miss a sender that stops for 50 ms, a backlog of over 32 MiB, and one whose node kept working.
  In the last case replies are flowing, and the first after a close draws a reset. So at most one window of writes is exposed.
  Searching whenever a connection with a backlog meets another's write would need no clock. But each search takes 3 ms or more, so deep pipelines on shared keys would crawl. It was not built.
- **A connection that arrives late,** with its write and its close, as from a proxy that was slow to dial. It is the same bytes at the same times as `nc -N`. The excuse by age let it through too.
- **A half-closed write is refused where the order is unknown.** That is after its partition has moved, on a channel that is newer than the connection, and when 131,072 writes have come since the front's reading. A second try passes.
  It is also refused if it has been held for 100 ms while its owner changes, within a second of a pause of its front, and at a narrow door. Those refusals only save work.
- **An abandoned write now runs if nobody has written its key,** where it used to be dropped after 100 ms. Its outcome was always unknown. But a client that resends it elsewhere has it applied twice somewhat more often.
- **A script with no keys** meets no write, so one that was given up now runs, and its message can follow its client's later ones. A plain `PUBLISH` always could.
- **A front of an earlier release** keeps its own holes until it is upgraded. Owners give its readings the old margin.

## How it was tested

An outside tester tried 6,072 pairs of a write that was given up and a later one, of 18 kinds and by every port, also beside 0.5.0. None was undone. On 0.5.0 alone, 2,036 of 2,208 were.
It found needless refusals instead: [B1130](bugs/B1130-own-keys-refuse-a-half-close.md), which is fixed, and [B1131](bugs/B1131-readers-refuse-a-half-close.md), [B1132](bugs/B1132-upgrade-refuses-half-closes.md) and [B1133](bugs/B1133-half-closes-narrow-the-door.md), which are not.
A client that sent half-closed `INCR`s to two idle gateways in turn had 6 of 12 refused, since each had last heard the owner before the other's write.
