# Which open bugs are assumptions

## The problem

Fourteen open bugs each had an argument that no server can prevent them. They were listed three times: as known issues, as assumptions, and under "What no server can prevent".
An argument of that kind needs two things: a correct client or sound disk that gives the server the same bytes, and no cheap rule that removes the bug without harming it.
Someone who had written none of them tried once to break each, at 513b6629.

One fell, B442. One had a false step, B3, but its conclusion stands. The thirteen that remain are [the assumptions](../docs/promises.md#assumptions).
Where no measurement is given below, the attempt was made on paper.

## The one that fell

**B442: redis-rs published twice.** The argument was that a `PUBLISH` belongs to no slot, so one that follows a redirect may begin another task's pipeline, and must run.
Nobody had checked that against the library. redis-rs 1.8.6 routes a command that it does not list by its first argument, and it does not list `PUBLISH`.
So a pipeline's channel is in the slot of its keys, or the library refuses the pipeline itself. That is just the case of `SPUBLISH`, which S120 had mended, and the fix deletes the test for which of the two it is.
[The bug's file](bugs/B442-redis-rs-resends-pipeline.md) has the figures. That Valkey Cluster does the same had been taken for support, but it shows only that Valkey has no such rule.

Two more fell after 0.5.0, to [the order of events](giving-up-by-order.md): that a time-out is 200 ms or more, and that some memory node is on another machine than a paused one.

## Clients

| Bug | The correct twin | The attempt | Why it fails |
|---|---|---|---|
| B75: an abandoned write lands late | A live client on a slow link | Refuse a write if its key was written since its connection last spoke | That refuses most writes of quiet clients to shared keys. And the copy can be held back just after its connection has spoken. |
| B3: the same after a pause | A live client that waited out the pause | Run what waited in the order of its arrival. The argument said that a node cannot know that order, which is false: `TCP_INFO` dates each socket's latest bytes | It mends only a write that had arrived. The end of a long pipeline, and whatever a proxy holds, arrives after the newer write. That is B75. |
| B158: a half-close stops a flush | A client that closed, and then wrote elsewhere | Send the reply's first byte early, and close the connection if the flush then fails | On loopback a closed client answered with a reset, and a half-closed one did not. But one that half-closed, read the byte and then closed sent nothing more, and its later writes would be deleted. |
| B22: a pipeline's start applies twice | A client that awaits the replies to what it has sent | Run no request until the connection has been quiet for a while | Every client would pay that wait on every request, and a longer stall still splits the pipeline. |
| B219: a stalled client loses a reply | An idle pooled connection | Hand the sockets to a process that stays, or wait for each client to close | A machine that is being removed has no such process, and an idle pool never closes. Kept sockets [shut out other clients](bugs/B487-dormant-sockets-shut-out-clients.md). |
| B23: two commands swap in a redirect | A client that sent them in the other order | Have the heir hold a key while a redirected write of it is outstanding | The heir cannot tell the repeat from a new write, nor that it will ever come. The library may also send to the heir before the old owner has read the first command. |
| B20, B171: a watch is lost unnoticed | A client that sends a plain transaction | Refuse `WATCH` to every client that has no `watch:` name | It works, so these two are a choice and not a proof: see below. |

## Disks and machines

| Bug | The sound twin | The attempt | Why it fails |
|---|---|---|---|
| K6: a rollback that outlives its witnesses | The same disks after a power cut | Refuse a directory whose files are copies, which D7 can tell | A directory that was moved to a larger disk is a copy too. A device's snapshot keeps its inodes, so the assumption would stay as it is. |
| B202: a snapshot of the last moment, beside a dead partner | A power cut that one disk does not survive | Have the standing order wait for an operator after every power cut | The operator knows no more than the disks do, and the keys are down meanwhile (B249). It is two bad disks of one key, which the first assumption always excluded. |
| B16: a disk is lost during `migrate` | A pool in which the key was never overwritten | Copy the indices before anything else | Some moment comes before the first copy. Until then it is the loss that one copy allows at any time. |
| B224: `TIME` steps back | An owner whose clock was a year ahead | Keep `TIME` rising by microseconds until the heir's clock catches up | After that owner, `TIME` would stand still for a year, and every limiter with it. With two machines, nothing says which clock was wrong. |
| K9: another pool is served | A pool that was made anew, on purpose, at the old addresses | Require a name, or derive one from the addresses or the secret | Whatever is derived is equal for both. A required name is copied with the rest. |

## Three arguments that were conditional

[An earlier check](checks-of-changed-tests.md#the-promises) found that three held only given some choice, and that two exceptions read wider than at 65813d0e.

**Watches without a name.** The twin exists only because unnamed clients may watch at all. Refusing them would stop default redis-py and go-redis, `valkey-cli`, and every hand-written client, all of which are safe.
So the choice stays, and the assumption names it: it is about the clients that may watch without a name.

The exception did not grow. Both releases were sent 960 greetings, made of two ports, six openings, ten library names and eight habits, each followed by `WATCH`.
65813d0e allowed 564, and 513b6629 allowed 312 of those and no other. The older manual said "a Node library" where its code already let any nameless client watch.

**Another pool.** The argument assumed pools with no name. Put as "the same secret, addresses and name" it assumes nothing, since those are all that a compute node is given.

**A pool of one copy that splits.** The exception did not grow here either. The bound of 1.5 s at 65813d0e was the time that the witnesses need, and they still refuse whichever disk was noted second ([B211](bugs/B211-twins-split-one-copy.md)).
The condition was that addresses may be translated. C48 has since ended that, and the exception with it.

## What is not claimed

B158's twin shows only that a half-close cannot be told from a close. A flush that was one step would need no such judgement, as Valkey's does not. That takes a new stored format, and the present error is true, so it was not built.
