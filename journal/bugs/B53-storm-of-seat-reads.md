# B53: nodes that started together filled narrow links with reads of seats

- **Found by** starting 24 nodes at once on 4,096 partitions, with links of 50 Mbit.
- **Showed as** links 88 to 99% full with no client, and a joiner that got no slots.
- **Cause.** Once the plan had had unowned partitions for 1.5 s, every worker read the seats of all of them, raced the workers that the plan had chosen, and read them
  again every 1.5 s until the plan named an owner. The planner's own reads then missed their 1 s, so it never did.
- **Fix.**
  - An unowned partition is left to the worker that the plan gives it to, while that one beats and keeps no client waiting for 1.5 s. One that has been given to nobody waits 3 s for the planner, unless a client asks.
  - A worker rereads about 64 settled cases in 1.5 s, however many it has, besides those that clients ask about. Their holders' beats are watched as before.
  - The planner waits up to 15 s for seats whose memory nodes answer its other verbs.
  - A worker does not read the seats of a partition that it is itself taking or giving. It had done so in a tight loop, as [B81](B81-heir-never-finishes.md) found.
- **A wrong guess.** Bounding the reads was not enough. On starved cores, workers that raced for unowned partitions split their seats, mending that revoked leases, and 2,118 takeovers followed in 35 s.
- **Cost.** If the chosen worker beats but cannot take a partition, its clients wait 1.5 s longer.
- **Tests.** In `succession::tests`: `unowned_partitions_are_left_to_their_appointee_…`, `seats_that_a_stale_plan_is_wrong_about_…` and `the_seats_of_a_partition_that_is_changing_hands_…`. Each fails with its part of the fix taken out.
