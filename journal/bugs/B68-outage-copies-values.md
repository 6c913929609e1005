Status: fixed, by [folding](../folding.md). What follows is the first fix, which that replaced, and why it stopped short.

# B68: a memory node's outage, or a rolling restart, copied stored values

**Found by** fault tests of storage on real processes, which searched the memory nodes' files.

**How it showed.** With one of three nodes killed, about 14,000 of 22,000 values that nobody wrote again reached a node that had not held them. A restart of six nodes in turn moved a third of the data.

**Cause.** Segments with a copy away were cleaned once a node had under 5% free. But the cleaner aims at 3% to 12%, so any pool that is being overwritten is there all the time.

**Fix** (`space/outage.rs`). Such segments are left alone, and the whole pairs are cleaned harder. A worker moves values only on one of two signs, and for 10 s after it:

- Its own writes have waited about 0.7 s for room, and would soon be refused.
- Its own cleaning gains nothing, and for 0.6 s its samples show no pair with a free segment. Without this an idle owner would keep the garbage that another's puts need.

The end of the outage ends the permission. The pool is called full only once moving has had its chance.

| 64 MiB nodes, 1 KB values | Moved before | After |
|---|---|---|
| One of three killed; half of the keys overwritten seven times | 15 MB | 0 |
| Three killed in turn for 1 s, at the sizing rule's limit, under 50,000 puts a second | not run | 0 |
| One of three killed for 20 s, with the same fill and load | 54 MB | 35 MB |

These are single runs on a busy machine. No put was refused in the last two rows. In the last row the longest pipeline took 1.2 s before, and 0.9 s after; in another run, 1.6 s.

**Wrong guess.** That 0.9 s without cleaning would still mean a full pool. With a node paused, one run in 16 got 42 `OOM`s within the sizing rule. That run kept no logs, but in others
a worker went up to 1.6 s without cleaning, since cycles now start from a pool with nothing free. While a node is away the verdict takes 1.8 s.
The test is `while_a_member_is_away_a_long_pause_of_cleaning_is_no_full_pool`.

**Cost.** During an outage, puts pay for cleaning fuller segments. If that is not enough they wait 0.7 s before values move, and may do so again every 10 s. The first `OOM` of a full pool with a
node away takes 1.8 s to 2.5 s, where it took 0.9 s, so a `TRYAGAIN` may come before it. A worker with segments on the absent node reads 64 more headers ten times a second, unless its own cleaning is gaining.

## Why a long outage still moves values

Take three nodes of size 1, with the 0.8 of data that the sizing rule allows, and let B be away. After steady overwrites A is nearly full: about 0.46 in segments that it shares with B,
and 0.46 with C, of which 0.27 each is live. Every put now goes to A and C. One that replaces a value on A and B, or on B and C, adds to what is live on A and C, and frees
nothing until a whole segment has died. Cleaning A and C yields about 0.2. So once roughly a fifth of a node has been replaced, the only garbage left shares its segments with
values whose second copy is on B. The choices, weighed on paper:

| Choice | Against it |
|---|---|
| Refuse puts until B is back | One failure would stop writes. |
| Compact on A alone, and copy to B when it returns | Acknowledged values have one copy meanwhile, so losing A loses them although B's disk is sound. And the return copies them after all. |
| Compact on A, and keep B's old segment as the second copy | It keeps the promise. But a pointer is one offset for both copies, and a record's check depends on its place. It needs a second pointer for each key, in a new format. |
| Write into the dead parts of A's segments | A new format too: a segment would have two partners, and appends expect zeros after a marker. |
| Keep garbage low beforehand | At this fill, there would have to be almost none: a value's old place and its new one would both have to fit. |
| **Move values, last** | Chosen. |

A restart is no different from an outage. It moves nothing unless that much is replaced while the node is down.

**Tests.** `no_value_moves_while_garbage_on_whole_pairs_serves_the_puts`, `no_value_moves_however_long_outages_last` and `idle_owners_make_room_rather_than_let_puts_be_refused` in the audit.
