# B28: on one host, a node that started while a memory node was down expired nothing

- **Found by** a random load through faults, with every node in a network namespace of its own.
- **Cause.** A member that had never answered, and was not on loopback, was taken for another machine. The worker waited for that machine's clock for good.
- **Fix.** If all other members have answered from this machine, at different hosts' addresses, they are containers, and the missing one's address says nothing. This machine's clock is then the time.
- **Not chosen.** Going ahead once a majority has answered from this machine: with two members here and one elsewhere, a wrong clock would then delete live keys whenever the third is slow.
  Recording each member's machine in the pool would settle it, but changes a format.
- **What is left.** If the missing container really is on a second machine, and this one's clock is wrong too, keys expire by that clock until it returns.
- **Test.** `cli::startup::a_node_that_starts_while_a_memory_node_is_down_still_expires_keys`, which fails on 0.3.0.
