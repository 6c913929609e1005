# Changed tests, checked

A fault test may not be eased. Somebody who wrote none of the changes compared each of these with its form in 0.3.0, or with its first form if it is newer.

## Looser, and now restored

| Test | What it had lost | Now |
|---|---|---|
| `overload/flight` | Any closed connection passed, and 800 closed writers had become one. | Only a refused client may be closed. The writers are back. It first waits for the plan, because of [B110](bugs/B110-stall-before-the-plan.md). |
| `flight`'s two forwarders | Connections could end while the pool was frozen, because the strict form failed once in 18 on busy cores. | No end is allowed. The same floods beside eight busy loops on four cores failed in 3 runs of 8, each time because a node was taken over as silent, which closes its busy connections. Nodes there waited for a core for up to 249 ms of 250. |
| `forwarding`, a key that holds up no other | The cluster port, a lasting connection, and most of the takeover | All are back. During the first hold, other connections must be served and the heir not named. |
| `order`, a sender that never pauses | The cluster port. A time-out counted as a close. | Both ports, a real close, and none of its writes may have run. |
| `scanning`, a foreign cursor | It tried one, with no position. | It tries every unused bit, on every node. |
| `scripts`, pipelined first steps | Its limit grew with the run's length. | At most 500 ms, as at first. |
| `addresses`, the tools' and the forwarder's | A witness could end the wait before the tool or write had come. | Only they can. |
| `audit/changes`, two nodes down | The two were no longer keepers. | Both cases run. |
| `audit/frees` | Replies behind an `UNKNOWN` were not read. | They are checked. |
| Pool, `init` and `old_disks` | Pools of two | Each has one. A new worker must wait there, [by design](which-layout-to-believe.md). |
| `migrations`, a damaged root | It never saw a sound pool. | It repairs, and does. |
| `check_watches.py` | A watched slot that surely moves, and a read before `EXEC` | A leave moves them all, and redis-py reads. |
| The simulator's `unreachable` | Clients never asked that node for a map. | They do, since [keys move sooner](reachability.md#four-checks-a-second). |

## Still looser

- `loads/record` took `UNKNOWN` for a refusal, which was wrong. It now lets such a write land at any time, even after "will not be later".

## As strict

| Test | Why |
|---|---|
| `forwarding`, a redirect to the node itself | It is allowed only for a key that the connection has redirected, must end in a close, and counts among the four tries. |
| The simulator's client, `audit/gateways`, `hot_keys` | `UNKNOWN` takes the place of a closed connection, which passed. The simulator now also holds a write to "will not be later". |
| The simulator's `add_member` | It may be killed and is run again, which is one more fault. |
| The drills of members and copies | `split_in_a_move` was eased and put back. The rest only follow the new steps, and their sabotages must still be caught. |
| Refused watches in `check_watches.py` | The list is exact, and each error must name `IFEQ`. |
| `upgrades` | "Sound" now needs two copies, so it repairs. Before that, every key must be readable. |
| `audit/owners`, `audit/clocks`, `refusals`, `readiness` | Stricter. |
| `data/backup`, `check_locks.py`, `cluster.py`, `room.rs`, the control plane's tests | The same checks, on moved code or new types. Small jobs have their own room, so the probe of the shared one is larger. |
| The audit's [model of locks](bugs/checker-keeps-a-lock-that-was-born-dead.md) | A lock goes only at a time that its request could have had. One that must have been dead can no longer be seen. |
