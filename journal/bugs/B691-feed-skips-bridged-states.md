# B691: the feed skips states that were bridged

- **Found by** the load `feeds`, which asks for every step that was answered.
- **Shows as** values that were acknowledged, and that `tenure changes` never prints, with no gap. One client awaited each `INCR`, while memory nodes stopped for 40 ms in turn. 45 of its 721 values were missing, and none of 636 in a pool without bridges.
  A key that is set and then deleted within one stall can be missed altogether. Every state that is printed is whole and in order, and the last is never missing.
- **Cause.** When a log catches up with a [bridge](../stalled-members.md), it may take all that bridge's batches as one, with only the newest write of each key. The archive reads only the log.
  Writes that share a batch were always merged, but their clients had not yet been answered, and nobody could have read the earlier one.
- **Script.** `feed_skips_bridged_states`.
- **Fix.** H21: while there are readers, a key's second state joins no bridge, and any other merge that drops a state is a gap. The script then missed 0 of 612 values, against 56 of 887 just before. Fewer were written, since that key now waits out each stall.
  [The journal](../changes-and-standby.md#bridges) has the other options.
