# B182: pipelined reads of one hash made other keys' requests fail

- **Showed as** `TRYAGAIN` after 2 s for the second of two pipelined `GET`s, while twenty connections pipelined `HGET`s of a hash of 40 KB in another slot. Nothing had failed.
- **Cause.** Jobs that share a loaded value could copy 2 MiB in each turn, all together, and whoever asked first got it. The hot key's line never emptied, and its task was first in every turn.
- **The kind** is an allowance for each turn, whose waiters come back in a fixed order. The store had two more. The time for running lines left a later line eight jobs a turn, so 10,000 reads of one key timed out.
  The time for running held jobs left a later partition none, so one that arrived beside a flooded one served nothing.
- **Fix.** The allowance of bytes is deleted. It was older than the allowance of time, which bounds the same copying. Both of those that are left now go round in rotation, as costly jobs already did.
- **Not chosen.** To exempt small values, or to let each line run one job a turn, would have mended the case that was found and left the other two.
- **Tests.** `fairness`, in the store's tests, has all three, and each fails without its fix. The first try at the last one passed anyway: its flood was of uncached reads, which leave the held jobs for their line at once.
