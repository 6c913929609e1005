# An attempt to break each fix since 513b6629

By a checker who wrote none of them. Each diff was read, and its likeliest faults were then tried on real processes, with a debug build of 9ac92b0b on a busy machine. B492 and B507 had a slightly earlier one, and B506, B235 and the runs with time-outs a later one.
Each line is one run, unless it says otherwise. "Mixed" has one compute node and the memory nodes of 513b6629. The rules on hang-ups were checked apart.

It found [B540](bugs/B540-accepted-loss-forgets-a-receipt.md) and [B541](bugs/B541-closing-client-fails-gatherers.md), which are fixed, and measured [B542](bugs/B542-tagged-scan-repeats.md).

| Fix | Tried | Result |
|---|---|---|
| B500, B501 | 28 scripts that pop and then meet or skirt a limit, and 3 of them in transactions. Messages of 16 MiB and one byte more, names of 4 KiB of each byte, and 100,000 messages | In 29, the job was in the reply or still stored. Two ended with an error and kept their pop: one used another slot's key, and one called `KEYS`. Those are a script's own errors, which keep its writes |
| | 40 scripts that pop and publish in a full pool | 40 replies, and 40 messages |
| B511 | 11 commands from `EVAL_RO` | `PUBLISH`, `GETEX` and `BITFIELD` were refused, and 8 reads were served |
| B439, B455, B530, B493 | 9 workers whose scripts count and publish, and 9 clients that subscribe and unsubscribe, for 70 s. 16 kills, leaves and freezes of nodes, the gateway and the pool | 55,811 scripts and 6,485 confirmed ends of subscriptions. Nothing ran or was heard twice, no confirmation hid a gap, and no lane stayed shut. 28 ends got the error |
| | The same, mixed, with 14 faults | 74,413 and 8,632, with the same result. 15 got the error |
| | A channel's node is out of a gateway's reach for 9 s, and three workers time out after 1, 5 and 30 s. Also with nodes of 513b6629 | Each of 142 and 146 popped jobs was heard once. Each time-out cost one reply, 4 in each run. Another slot's scripts were served |
| B512 | 72 scripts, narrow and wide, with `DEL` and `UNLINK`, beside 9 commands of another client, such as `KEYS`, `DBSIZE` and a script | The two counts always agreed |
| B330 | A rotten receipt, and then `accept-loss` | **B540**, with one copy and with two |
| B506 | `export --follow` of a library into 65813d0e. The tool's other changes of the catalog were only read | It exited 1 |
| B520 | 41 clients of 15 to 59 MB each, beside small `MGET`s, `KEYS`, `SCAN` and `FLUSHDB`, for 25 s. Each `MGET` stood between two writes of one of its keys | 778 requests, all right and in order. None starved: the longest took 4.3 s. The gateway's peak was 215 MiB. An `MGET` of 400 KB waits as long as one of 15 MB |
| | With ten clients that never read | All right, and 352 MiB |
| | With one that closes without reading | **B541** |
| B492 | `DBSIZE` of 300,121 keys beside database 2, by 30 clients at once | 225 right answers. It now grows with the keys of up to 16 partitions, and no large pool was tried |
| B507 | 12 tags at their owners, tags behind wildcards, and database 2 | All whole. On 513b6629, 6 of 12 found nothing. Asking every node gives repeats: **B542** |
| B513 | 64 sharded subscribers of four kinds through two joins, with 180 messages each. Also mixed | Each got every message once and in order, or `sunsubscribe` and a close: 8 of them, and 4 when mixed |
| B442 | 120 pipelines of a client named redis-rs, with `PUBLISH` before or behind a read or a write. Also beside an old node | Each was redirected whole or not at all. 50 lone `PUBLISH`es got no error |
| B235 | Only its two guards, with a real worker | The gossiping worker was refused, and the other ran none of 20 tasks twice |
| B190, B210 | `--pool` by name for a pool recorded by address, with each memory node down in turn, one down at the start, and all restarted | Always served |
| | An old copy at new addresses: whole, two members beside one original, and with both named | Never served |
| B509, B510 | A pool of 513b6629 with named zones, and `add-memory` with none, by both releases. Then that node was moved | The new tool refused. The old tool's node made `can_lose_a_zone` false, also after a move |
| | The same node, moved again by the old tool | `can_lose_a_zone` became true. The record then looks like that of a named zone, so it falls under the assumption on zones |

## B508's argument

It holds, for a cluster whose nodes keep their addresses and one port each, whose slots stay served during a restart, and whose clients may keep a map for any time.
Its own table shows that a second port escapes it, so it limits this design and not every one. These ways round it fail:

- **Answer later.** A node could return a cursor with no keys, and decide once it knows whether the lister was asked. But nothing ties two connections to one scan, and a host may run two programs.
- **Give the old map an error.** Its requests are the same as a new map's, so both would get it.
- **Make clients fetch a map.** A redirect would, but an idle client meets none.

It proves that two nodes must list after a rolling restart. It does not prove three, which is sometimes seen.
