# B132: two lost machines cannot be given up if their replacements have other addresses

- **Status.** Open. It shows on 0.3.0 too.
- **Found by** following the tools' advice after two of three machines were lost, on real processes.
- **Shows as** `accept-loss --member N --address NEW` failing for each of the two, because the other "is unreachable". `repair` says to use `--lost`, which with two gone says to use `accept-loss`.
  No key is served, though one disk still has most of them. Two runs of two.
- **Promise.** `--address` is for a disk that is served elsewhere than the member was, and the messages' advice leads to a well pool. The manual's steps use the former addresses, which a lost machine often takes with it.
- **Cause.** The command knows one new address. Its check and its salvage pass over a member that is refused, but fail at one that is unreachable. `move-memory` takes no empty disk.
- **Suggested fix.** Let the command take several pairs of `--member` and `--address`, or a flag that names other members as gone.
- **Script.** `two_losses_at_new_addresses`.
