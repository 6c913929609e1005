# B690: a full pool can stop taking `EXPIRE` for good

**Open.** It is traced, and no small change cures it.

- **Found by** a check of [B529](B529-full-pool-refuses-expire.md)'s test, which had been eased from twenty keys to eight. The manual said that further deadlines go as fast as cleaning allows, so the twenty were put back, with each `OOM` tried again.
- **Shows as** `OOM` for a whole minute, from the 11th key in one run and the 19th in another. Four other runs took all twenty. The script stuck in one run of six, and later in two of twelve.
- **Cause.** In that pool a member's reserve has 23 segments, of which renewals may use 2 (S182). They do leave as much garbage as they write, and the cleaner takes it.
  But each partition ends with a part-empty segment on each pair that it has written to, and survivors stay on their pair (C21). Four partitions on three pairs can leave more than 2 segments of such ends on a member.
  In both traces, cycles ended with 21 segments listed on two members. Pages and tombstones that have been borrowed count against the same 2.
- **What to do.** Delete some keys. With a tenth deleted, the script's control took all its 40 at once.
- **Test.** `a_full_pool_says_so_and_takes_deadlines` has its twenty keys again. From the seventh on, which is the earliest that was seen, a lasting `OOM` is an expected failure, and any other outcome fails.
- **Script.** `full_pool_stops_taking_expire`.

## A larger share costs deletes

The drill `renewals-in-a-full-pool` fills a pool with renewals, may kill a member, and then deletes everything. These are its seeds from 0 on.

| Segments beyond the quarter | Seeds | Deletes were refused | No renewal was taken |
|---|---|---|---|
| None, as today | 95 | 1 | 2 |
| 1 | 88 | 2 | 2 |
| 2 | 81 | 2 | 2 |
| 3 | 73 | 3 | 1 |

The counts are small, but they agree with [the earlier trial](../one-verdict-on-space.md#deadlines-in-a-full-pool) of half. **The drill also fails today,** so a change of timing can bring such a seed into the quick set. Those seeds were not traced.

## Cures that were not built

| Cure | Why not |
|---|---|
| Merge a partition's part-empty segments across pairs | It breaks C21, and changes every full pool's cleaning. |
| Give renewals a reserve of their own | Every node must compute the same quota, and it costs a segment or more for each partition. |
| Store a deadline apart from its value | A new format. It would end the copying too. |
