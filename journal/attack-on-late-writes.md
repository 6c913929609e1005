# An attempt to break the rule for given-up writes

No given-up write undid a later one. There are six finds, each with no fault. Causes come from reading the code, and no fix was built. Each script takes `BINARY [--control]`.

| Bug | Shows as | In 0.5.0 | Script |
|---|---|---|---|
| B1130 | A lone half-closed pipeline is refused for its own writes | No, for a short one | `own_keys_refuse_a_half_close.py` |
| B1131 | So is a write whose key others only read, or beside another database's flush | No | `readers_refuse_a_half_close.py` |
| B1132 | Beside 0.5.0, a loop of scans gets every half-closed write refused | Only mixed | `upgrade_refuses_half_closes.py` |
| B1133 | After three half-closed clients, an idle node cuts the next ones short | Worse | `half_closes_narrow_the_door.py` |
| B1134 | Forwarded writes of other keys run behind a refused one, against the manual | No | `writes_run_behind_a_refusal.py` |
| B1135 | Full buffers still make redis-py apply writes twice | Yes | `full_buffers_make_redis_py_resend.py` |

## What held

| Load | Checked |
|---|---|
| Pairs | 6,072 pairs of a given-up write and a later one: 18 kinds, three databases, each TCP port, a held link, and old nodes or gateways. None was undone. On 0.5.0 alone, 2,036 of 2,208 were. |
| Unix sockets | 16,137 writes given up on a gateway's Unix socket, through stutters, half of them with old nodes. None undid a later one. It was not tried on 0.5.0 alone. |
| Order | 16,066 half-closed pipelines through 42 faults, half in a mixed fleet. Each answered write applied once and in its key's order, and no refused one did. |
| The ledger | Four runs, two of them mixed with 0.5.0: 460 s, 313 faults, 1.67 million answers and 686,254 acknowledged writes. 10,500 writes were given up at a gateway. The longest wait was 2.4 s. It caught 107 of 110 planted faults, and missed three lost messages. |
| Pauses | After a gateway's pause, other clients waited no longer than with 0.5.0. A leave beside an idle gateway took as long as before. |
| `pause_resets_loaders.py --redis-py` | It passed, in one run. |

## A cost that the manual states

One client that sends `INCR` with a half-close to two gateways in turn, and awaits each reply, has 6 of 12 refused. 0.5.0 refused none. That is the idle channel's second. With old nodes 11 or 12 of 12 were refused.

## Leads

- By the code, a half-closed write gets two tries, and another client's refusal in its partition can use one up. One pipeline in 18 was refused beside such clients, and was not traced.
- A busy connection that is suspected once stays so until it has no reply owed. A much later write of its key by another client would then close it.
- A given-up script with no keys is no longer refused, so its message could follow its client's later ones.
- The ledger's first run counted 21 jobs that a blocked client got over 6 s late, with several faults at once. They were not traced.
- Not run: TLS, hosts with lost packets, stopped clocks, fleets of over eight, and given-up changes of functions or settings.
