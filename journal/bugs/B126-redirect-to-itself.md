# B126: `MOVED` to the node itself makes redis-py 4.6 scan no keys, and gives coredis errors

- **Status.** Fixed, the last of it by [the last section](#no-node-redirects-to-itself). It showed in 3 runs of 3 on `35b3e5e`, and not on 0.3.0 (2 runs), so it is a regression. The control passed.
- **Found by** running libraries and versions that the manual does not name through a join and a leave, and reading how they handle `MOVED`.
- **Shows as** `scan_iter()` ending with **0 keys of 100 and no error**, again and again, for redis-py 4.6.0 with its defaults and one thread.
  coredis 6.9.0 raises `Unable to map slot N to a primary node` (2 runs of 2; none on 0.3.0).
- **Promise.** "The result is complete, or some call fails" (`docs/commands.md`); joins and leaves cause no error (`docs/promises.md`).
- **Cause.** A slot that comes back to a connection that once redirected it is `MOVED` to the node itself (`refusal` in `commands/keyed.rs`). Valkey never sends that, and libraries take it for a failover.
  redis-py marks the node as a replica, and leaves it out of commands to all primaries until it next fetches a map. If that node is the lister, nobody lists. coredis removes the slot's only node.
  valkey-py 6.2.0 has the same code, which redis-py 8.2.1 has mended. Versions that give their name are mostly spared, because `retire_barred_pools` closes their connections first.
- **Fix.** The slot is `MOVED` to another node, which sends the client back to a new connection. Those are replies that any Valkey cluster gives. All of a pipeline takes the same way.
  go-redis is still redirected to the node itself, since it copes and has few redirects to spare.
- **Cost.** One more redirect. The reply no longer shows that the connection will close, so the audit's client now
  reconnects when one connection has redirected a slot twice.
- **A node that is alone** must redirect to itself. It then keeps the connection open for 100 ms, and takes no request. redis-py resends on it, fails, fetches a map and tries again, all unseen by the program.
  Before, its pool found the connection closed and renewed it, so the wrong map stayed. That costs 100 ms. `redirect_to_itself --alone` showed the bug, and shows it no more.
- **What failed.** `TRYAGAIN` is an error in a planned leave, and failed `a_client_that_only_follows_redirects_…` in 1 run of 12. The way by the leaver was judged on paper: it may have gone by then.
- **Left.** A client that takes over 100 ms to resend (`redirect_to_itself --paused`). By the code, so is one whose threads hand it another pooled connection.
- **Tests.** `serving::refusals::a_node_does_not_redirect_an_unknown_library_to_itself`, and `serving::libraries::a_node_that_is_alone_fails_the_try_that_follows_a_redirect_to_itself`, which fail without their fixes. The script `redirect_to_itself` passed 3 runs of 3.

These were judged on paper:

| Option | Why not |
|---|---|
| Close with the request unanswered | In mid-pipeline, redis-py sends the front again. |
| Close every connection whose slot comes back | ioredis then leaves the node out of its scans. |
| Serve a lone request, long after the redirect | A sender that stalls defeats it, which was B23. |
| `ASK` to the node itself | No release has sent `ASK`, and clients written for Tenure do not follow it. |

## No node redirects to itself

The 100 ms were a guess about the client, so they went, with all three redirects to the same node:

| Case | Now |
|---|---|
| A slot has come back, and the node is alone | `TRYAGAIN`, and a close. This is an error in a planned leave, which the manual lists. |
| The same for go-redis | By way of another node, as for everybody. Its pools are closed when the slot comes back, so this is rare. |
| News for blocking redis-rs (B161) | By way of another node, or else of the one that has gone: the library fetches a map first, and tries again after the refusal. |

I looked again for a way to serve a lone node's client with no error. A client that only follows `MOVED` can be served or sent to a live address. Serving it can swap two writes, and the only live address is the same one.
`ASK` would do, since `ASKING` proves that the client has seen the reply, but it is a redirect to itself all the same, and no release has sent one.

So `a_client_that_only_follows_redirects_…` now allows `TRYAGAIN` and a close from a node that is alone, just where it allowed a redirect to itself and a close from any node.
`redirect_to_itself --paused` no longer shows. `serving::libraries::a_node_that_is_alone_does_not_redirect_to_itself` fails on `9493c1a`.

## The script's set-up

The script needs a redirected key to return to the lister. Two set-ups failed:

| Set-up | What was wrong |
|---|---|
| A fourth node joins and leaves | The key went to another node in 1 run of 7. |
| The same, until the key returns | Under M6 it returns only if the leave outruns the lister's report of its redirects: in 6 tries of 6 with no pause, and 0 of 8 after a second's pause. It also waited for the leaver's exit. The client then knew one node, so its scans failed, and `--paused` passed on `9493c1a`, which has the bug. |

Now the lister starts alone, loses five sixths of the slots, and redirects keys throughout them. The fleet then shrinks to two, and cannot be levelled unless some return. The last `INCR` comes while the leavers still answer.

`--paused` shows the bug on `9493c1a` in 3 runs of 3. On `35b3e5e` the plain script showed it in both runs that gave a verdict, and `--alone` in 6 of 8, where the first set-up managed 1 of 5 on the same busy machine.
A range of 60 ports is too few for repeated runs with six nodes: joiners then find their ports in use.
