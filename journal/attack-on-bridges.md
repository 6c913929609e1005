# Bridges, `accept-loss`, `check`, watches, messages and readiness

The builds were of 4745745a and dcf30496. The later changes to takeovers, `migrate` and `repair` were in neither, and were not run.

## Finds

| | Shows | Runs | 0.5.0 |
|---|---|---|---|
| B1120 | One machine of two returns from a snapshot, and 101 of 400 writes are silently lost. The manual both allows and forbids that step | 3 of 3, and once under the random load | Yes |
| B1121 | A write that got `TRYAGAIN` is applied after one machine of two is lost | 2 of 2 | Yes |
| B1122 | An abandoned watch stands in, in a numbered database | 3 of 3 | Yes |
| B1123 | A `PUBLISH` passes a `DEL` of several slots that got `UNKNOWN` | 3 of 3 | Yes |
| B1124 | A dropped relay sends no `sunsubscribe` | 2 of 2 | No |

Each control passed once.

## What held

The load was the outside one of ambushes, with more steps. Its twelve clean runs checked about 910,000 answers.

| Ran | Count |
|---|---|
| Losses of one host or zone of two, with empty disks: beside stalls and restarts, with interrupted `accept-loss`, new addresses, `--members`, drains and power cuts. 15 also checked large hashes | 27 |
| Ambushes, old and empty disks, hangs, moves and blackouts, on two to four hosts, and after an upgrade from 0.4.0 | 58 steps |
| The same in fleets whose nodes restart as either release, on two and three hosts | 33 steps |
| Two disks lost under stalls: the tools end, and `check` passes | 9 |
| Two neighbours of five lost during a stall: sound partitions keep their last writes. 0.5.0 had left six of the pools | 12 |
| `check` under stalls, 70 of them paused themselves | 310 |
| A damaged side log: `check` fails, and passes after `repair` | 4 |

Two more runs ended early, since their own steps had left a host with one node, which `status` rightly calls unsafe.
`/ready` stays false after a crashed fleet's addresses become unreachable, as the manual now says. With the lone node of a two-host pool killed under load, many reads stop in both releases, though the journal says that an heir still serves them.
The changes to scans were only read.

## Leads

All are from the code alone.

- An heir's first root that ends a run only has to count. So a write that got "will not be later" may return after `accept-loss`, even once B1121 is fixed.
- B1121's fix keeps a batch in doubt for as long as the second host is away. See whether its keys can be read, and whether its owner can leave.
- B1122's fix makes a numbered database one slot for S320. A slow named client may then never commit beside a busy one at another node.
- `/ready` takes a paused worker for ended if a firewall rejects the memory node's connection, or if `--advertise` is not valid there.
- `check` confirms other bad copies by a second look, and a damaged side log by none.
- A blocking pop that gets `UNKNOWN` may let a message pass, as in B1123.
- Not run: deposits under TLS or in a full pool, and S320 with key patterns in an ACL.
