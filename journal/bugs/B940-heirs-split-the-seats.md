# B940: after a zone's loss, heirs split the two seats that are left

**Fixed.** Found by outside testing at the limits, which traced [B791](B791-marked-partitions-wait.md). No answer was wrong.

**How it showed.** With round trips of 90 ms and a zone killed, 12 to 20 partitions of 700 kept a request waiting over 5 s, and the longest wait was 7.1 to 10.6 s.

**Cause.** Heirs' turns are 40 ms apart, so on such a network most partitions have several heirs at once. Of two seats, two rivals often win one each. Both then marked the partition, and all waited up to 4.65 s for those marks to count.
The next race could end in the same way. An heir that was mending went on marking, so others deposed it just after it had opened the partition.

**The fix.**

- **M50** prevents the split. While a seat is away, heirs ask for the lower of the other two first, and a loser stops there.
- **M51** ends the splits that remain: of three rivals, of a seat that has only just gone, or with an older node. The latest bidder tries again at once, and does not mark for one lost race.
- The model then found that with three seats, two heirs can outbid each other for ever: each sees its own seat and the dead owner's. So the others now give the latest bidder about two of their own round trips.
  A fixed 750 ms was worse: a bidder with lossy links held up the sound ones, and 3 of 124 seeds of `lossy` missed the 5 s, against 1.

| Option | Verdict |
|---|---|
| Drop the trial for marked partitions, as B791 proposed | 8.7 s, in the finder's one run |
| Only the tie-break | 2.9 s, in the finder's one run. But each mending revokes a live rival's lease, which covers all its partitions on that member |
| Always ask for one seat first | Not built. Every takeover would pay a write, and wait for a seat whose disk may hang. A later heir would more often see one new promise, and bid above it |
| Turns that grow with the round trip | Not built. They make races rarer and every later heir slower, and a hold-up undoes them |
| Let the greater token win within an epoch | Not built. It changes C1 |

**After.** In the first two runs of the script, 706 and 693 partitions were each taken exactly once, and the longest waits were 2.5 and 2.7 s. One machine's death gave 1.9 s.
A zone that freezes also has each taken once, but [is noticed late](B1100-a-silent-zone-is-noticed-late.md).

**Cost.** While a seat is away, a takeover's promises take one more round trip, during which the log is being read anyway.
A bidder that reaches just one of a new owner's two seats takes that for a split, and may depose it once.

**Tests.** `crates/model/src/rivals.rs` has three heirs, of which two may die, and a seat that goes at any step. It shows that each of the three rules is needed. Its looks at the seats are atomic, and it has no leases.
The product has `split_seats_are_mended_at_once…`, `a_rival_with_one_later_promise…`, and the script `zone_loss_leaves_partitions_unserved`.
M50 has only the model and that script. A draft of a simulated scene failed its own bounds of 3 s and one epoch, with 5.0 s and two (B1100 may explain the first), and was left out. With M50 broken it took 5.6 s, and with M51 too, 8.2.
