# B642: a machine of several members comes back empty, and cannot be repaired

7efdb31b has it too. No answer was wrong, but partitions stayed down for good.

- **Found by** the load `stutters` with `members=4` on three hosts, in 6 of 8 runs that emptied disks. With one member on each host, every repair succeeded.
- **What it takes.** One machine loses its disk while a second restarts with a good one, and some partition has used two members of the first. Any cut can cause that.
- **Script.** `empty_machine_cannot_be_repaired` showed it in 6 runs of 6. It passes if no second machine restarts.

Members 8 to 11 were empty, and half the partitions were down. Each command pointed to another:

| Command | Answer |
|---|---|
| `repair`, or `repair --lost` with 8 or its host | A partition needs memory node 8, since it has another loss. Run `repair`, or `accept-loss`. |
| `repair --lost` with 9, 10 or 11 | Too few memory nodes are up to agree. Bring back 8, or declare it lost. |
| `accept-loss --member 8` | There is no loss to accept. Run `repair`. |

**Cause,** by the log and the code. `refuse_other_losses` reads the pool without member 8 alone. That fails at member 9, whose empty disk has yet to be declared lost.
Member 9 cannot go first, because 8 is a keeper, and the keeper that restarted has no vote until 8 is replaced.

**Fix.** For a member whose disk is empty, that check supposes every other empty disk lost too, as the standing order does.
The script then passes, and so did 11 repairs of 11 under load. Two empty machines are still refused. The script is not among those that CI runs.
