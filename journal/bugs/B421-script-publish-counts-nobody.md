# B421: In a script, `PUBLISH` returns 0 (open)

- **Found by** reading the manual against Valkey's behaviour. It is part of N20. A transaction's `PUBLISH` has the right count.
- **Cause:** Only the channel's owner knows the count, and a script's messages go there after it has been saved (S36).
- **Test.** `tests/known-bugs/run BINARY B421` is expected to fail.

These were designed, and none was built:

| Option | What stands against it |
|---|---|
| Suspend the script, and ask that owner | The script holds its keys meanwhile. So another node's outage stops healthy keys, and each key runs one such script for each round trip. |
| Undo it, and let its front send it again with the counts | That stalls the front's lane to the partition (S16) for each such script. |
| Count only channels of the same node | The answer would change when slots move. |

The first is the one to try, for scripts that use the result only, and with a short wait that ends in `TRYAGAIN`.
