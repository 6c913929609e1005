# B522: a memory node that nobody could use stayed ready

- **Found by** outside testing of 513b6629.
- **Showed as** an eviction of a second node, after which none of 200 keys could be read.
- **Cause.** [B59](B59-ready-passes-too-early.md)'s thread ended at its first success.
- **Fix.** S225. The thread stays, and asks the pool again once the node has received nothing for 2 s. It remembers the members' addresses, since its own may be the one that is cut off.
- **Not chosen.** To survey the pool for ever: 72 members would each read every seat.
- **Limit.** A node that only some compute nodes miss stays ready, and so does one that a running `tenure top` still reaches. `safe_to_stop_a_memory_node` sees both.
- **Test.** `a_memory_node_that_no_compute_node_can_use_is_not_ready_and_the_others_are`.
