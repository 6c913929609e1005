# B690: a full pool can stop taking `EXPIRE` for good

- **Found by** a check of [B529](B529-full-pool-refuses-expire.md)'s test, which had been eased from twenty keys to eight. The manual said that further deadlines go as fast as cleaning allows, so the twenty were put back, with each `OOM` tried again.
- **Shows as** `OOM` for a whole minute, from the 11th key in one run and the 19th in another. Four other runs took all twenty. The script stuck at the 15th in one run of six.
- **Cause.** Not traced. A dozen renewals leave about 250 KB of garbage, spread over four partitions. That may be too little for any cycle to free a segment, and then nothing repays the reserve.
- **What to do.** Delete some keys. With a tenth deleted, the script's control took all its 40 at once.
- **Risk.** `a_full_pool_says_so_and_takes_deadlines` needs eight to be taken, which is only two fewer than the least that was seen.
- **Script.** `full_pool_stops_taking_expire`. Not fixed.
