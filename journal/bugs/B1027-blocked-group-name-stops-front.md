# B1027: one blocking `XREADGROUP` stops its node or gateway for seconds

- **Status.** Open. 0.4.0 has it too.
- **Found by** outside testing of the clients.
- **Shows as** a thread that answers nobody for 4 s. A node has all its partitions taken over, and a gateway's other clients all wait. The request is within every limit: 30,000 streams, and a group's name of 4 MiB. None of them need exist. With a name of 100 KB the pause is 0.1 s. By the code, the longest name would make it about 14 s.
- **Promise.** docs/promises.md: a misbehaving client starves no other. docs/internals/architecture.md, S92: "No request makes a turn long, since heartbeats wait for its end."
- **Cause.** Each awaited key's queues are filed by `Want`, which holds the group's name. `Waiters::leave` looks that up twice for each key, and each look compares the whole name, all in one turn. `note_nothing_found` and `await_earlier_tries` do the same.
- **Script.** `blocked_group_name_stops_front`, and with `--gateway`.
- **Suggested fix.** Give each name a small number when a waiter enters, or file queues by a keyed 128-bit digest of it.
