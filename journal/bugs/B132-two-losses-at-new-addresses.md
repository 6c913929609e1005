# B132: two lost machines cannot be given up if their replacements have other addresses

- **Status.** Fixed. It shows on 0.3.0 too.
- **Found by** following the tools' advice after two of three machines were lost, on real processes.
- **Shows as** `accept-loss --member N --address NEW` failing for each of the two, because the other "is unreachable". `repair` says to use `--lost`, which with two gone says to use `accept-loss`.
  No key is served, though one disk still has most of them. Two runs of two. The same follows the loss of one machine in a pool of two hosts with two nodes each, where no data is lost at all (one run).
- **Promise.** `--address` is for a disk that is served elsewhere than the member was, and the messages' advice leads to a well pool. The manual's steps use the former addresses, which a lost machine often takes with it.
- **Cause.** The command knows one new address. Its check and its salvage pass over a member that is refused, but fail at one that is unreachable. `move-memory` takes no empty disk.
- **Fix.** `accept-loss` takes several members, each with its address. While it accepts one loss, the others' replacements stand in for them, unless their disks still answer. The error for a single one says so.
- **Left.** While a migration is due, only the first may have a new address.
- **Tests.** `two_lost_machines_are_given_up_though_their_replacements_have_other_addresses`, seen to fail without the fix.
