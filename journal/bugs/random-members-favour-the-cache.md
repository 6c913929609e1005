# Random members favour the cache

**Found** by reading. A command kept its random number when it missed a page. But the first miss makes the store run the whole request again as a costly job, which drew a new one.
So `SPOP`, `SRANDMEMBER`, `ZRANDMEMBER` and `HRANDFIELD` had two tries at a cached member, and one at any other: with a share *c* cached, they chose those with a chance of 2*c* − *c*².

**Fix (T11).** The numbers are a keyed hash of the job's serial number and their own ordinal. Running every such command as a costly job from the start would also have been fair, and slower.
The simulator's drill of pages compares each execution's numbers with the first's, and catches the old behaviour with its first seed.
