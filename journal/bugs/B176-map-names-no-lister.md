# B176: a slot map can name no lister

- **Status.** Fixed. It showed in 9 rounds of 9 on `9493c1a`, with a pool that answers in 10 ms.
- **Shows as** a scan of every node of a map finding no key and no error, for as long as the client keeps that map. The lister pauses, the heir gives out a map that names only itself and dies, and the lister wakes.
- **Cause.** Maps follow the seats, but only a plan appoints a lister. No plan ever saw the lister without slots, so no address of that map was ever appointed. The argument in `listers.rs` covered the usual order of events, and not all maps.
- **Fix.** The invariant is now checked where maps are made (`ranges_with_lister`): one that names no listing address leaves one slot with the fallen lister, which is a slot that it had. A scan by that map fails, or is complete.
- **Cost.** That one slot comes back with the plan, and not with the seats. With four nodes on a busy machine, killing the node that both lists and plans, a bystander's map was rid of it after 254 to 268 ms before.
  Now all other slots take 254 to 274 ms, and that one 614 to 669. After a freeze it was 455 to 582 ms, and is 498 to 909 (five runs each).
- **Test.** `serving::scanning::a_map_from_an_heir_that_dies_before_it_can_plan_leads_to_every_key`, which fails on `9493c1a`.

These were judged on paper:

| Option | Why not |
|---|---|
| Hold `CLUSTER SLOTS` until a plan names a successor | All the lister's slots would wait for the plan, not one. |
| Prove by epochs that the lister never lost everything | It shows that some map may lack a lister, but not which addresses it has. All would have to list, for good. |
| The node that makes the map records a successor in the pool | Right, and with no planner. But it needs a replicated set of its own, or a key whose partition may be down or full just then. |
| Every node lists for everybody | Ninety-six repeats of each key. |

I hoped that the rule would make the check of the seats and the planner's seniority needless. It does not: plans are not agreed on, so a rival's plan can drop an appointment that a map relied on.
Those two are what covers that case.
