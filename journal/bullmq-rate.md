# Why BullMQ runs at a third of Valkey's rate

## The problem

[The first timing](waiting-and-publishing.md#timings) was of a debug build. A release build has the same gap, and its cause is CPU: the owners spend about 1,000 µs on a job, and Valkey about 140.
A job is 39 commands, nearly all inside scripts that make up their keys' names.

## What a profile showed

| Share of the owners' time | Cause |
|---|---|
| 13% | A forwarded script brings its text, and the owner takes its SHA-1 each time |
| 11% | The Lua binding makes a protected call for each string and table |
| 9%, and the work that is repeated | A script's first undeclared key ends an execution that began on the spot, and it is run again as a costly job. The binding builds tracebacks while it is ended |
| 7%, once those were gone | A thread keeps four idle interpreters. With more scripts waiting at once, it keeps making new ones, which compile everything anew |

## What was tried

`tests/clients/node/jobs.js` ran 10,000 jobs after as many to warm up, through the gateway of `tenure dev --compute 2`. All shared four cores of a busy AMD EPYC, with files in RAM. These are three alternating runs of release builds.

| Each row adds to the one above | Server's µs a job | Jobs a second |
|---|---|---|
| Valkey 9.1, `appendfsync always` | 145, 131, 146 | 5,625, 6,696, 5,802 |
| Tenure's compute nodes | 1,067, 1,055, 910 | 1,596, 1,689, 1,988 |
| Pass commands and replies on Lua's own stack | 951, 907, 730 | 1,769, 1,968, 2,435 |
| Remember the last 64 texts | 761, 757, 710 | 2,152, 2,283, 2,456 |
| Begin as a costly job if the script has lately used undeclared keys | 618, 669, 684 | 2,658, 2,364, 2,504 |

The memory nodes and the gateway each add about 110 µs. Keeping 16 interpreters was not timed. What is left has no peak: Lua, the collections, and a pause for each undeclared key.

The first change at first overflowed Lua's stack for a command of 7,990 arguments, which the comparison with Valkey caught. The timings are from before that was mended.

## Why it is not in the product

All four are in [quicker-scripts.patch](../experiments/quicker-scripts.patch). They pass the comparison of scripts with Valkey's, and the tests of scripts on real nodes.
They have not run under faults or, all together, in the simulator, and the first is unsafe code. That was too little for a release.

## Two other gaps in scripts

Neither was attempted, since neither is a local change. `PUBLISH` returns 0 because its channel's subscribers are known only to another partition's owner, and the message leaves after the script has been saved.
`KEYS` would need an atomic listing of a partition inside an execution, and the store holds only keys that are named.
