# Which layout to believe

A pool of one copy can become one of two, and nothing on a disk from before says so. Only another member can.

| Option | Why not, or why |
|---|---|
| Stop once a later disk is seen | Needed, but until then old values are served and writes are lost. |
| Ask a second member at the start only | A worker that slept through the migration has started already. |
| Ask only in pools of three or more | A pool of two can grow and then migrate, which is what `migrate` advises. Its snapshot lists two. |
| Ask a majority | It would refuse two snapshots too, in pools of four or more. But with half of a pool of one copy down, the rest would stop as well. |
| Give each migration a new pool id | The old disk would still be a whole pool, and the others foreign. |
| Ask one other member before using each boot | **Chosen.** It is right with one old disk, which is what two copies assume. |

Only the last was built. An empty or refused disk seconds nothing, but if every other member has answered, there is nobody left to wait for.

Operators' commands ask too, and go on if nobody answers: `status` must work in an outage, and none of them serves a key.
