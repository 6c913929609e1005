# B449: a crowded pool with a node down refused a put, though idle owners had garbage

- **Found by** `idle_owners_make_room_rather_than_let_puts_be_refused`, in one run of CI.
- **Showed as** `OOM` in a pool that was at most 67% live, about a second after a memory node was killed. On two cores, one run of 25 failed.
- **Cause.** C22 took other workers' segments to be as full as a worker's own. A debug line showed estimates of 88 to 91% in nine processes of those 25 runs. One coincided with a wait of 400 ms, and refused the put.
- **Fix.** A worker's own segments only raise the suspicion. It then reads the manifests of up to 16 other partitions, and refuses puts only if the whole is overfull.
- **Not chosen:** adding up live bytes and dividing by the members' size. One large partition that the sample misses would then keep an overfull pool from ever refusing.
- **Test.** `a_pool_is_not_overfull_while_another_owner_has_garbage` fails without the fix. Its twin shows that a dense pool is still overfull. The unchanged first test then passed 100 runs of 100 on two cores. Thirty seeds of the simulator's full pools never raised the suspicion, so they do not reach the new code.
- **Cost.** Those reads, at most once a second, while a worker's puts wait in a pool that looks overfull.
