# B437: a compute node served keys after it had found a second pool

**Found by** CI, on a busy machine.

**How it showed.** A node logged `this pool runs twice`, and then answered a `GET` with a value.

**Cause.** Each thread has its own handle on the pool. Workers polled for one another's finding twice a second. The planner's thread neither told them of its own, nor heard of theirs.

**Fix (C42).** The handles of a process share the finding. It is set before it is logged, and a link delivers no reply once it is set. Every answer needs such a reply (C12). Waking the other threads would only have shortened the gap.

**Test.** `no_worker_of_a_process_gets_another_reply_once_one_has_found_a_second_pool`.

**Cost.** One atomic load for each read from a memory node's socket.
