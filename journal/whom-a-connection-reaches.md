# Whom a connection reaches, and who may use up a node's descriptors

Four faults of 0.2.2 were reproduced on real processes, with default settings:

- A dead node's address passed to a node of another cluster with the same secret, and 155 acknowledged writes went there.
- A replacement under a live node's advertised name left the old node's clients refused for 12 s.
- Clients used up a compute node's descriptors, and it could not reconnect to a restarted memory node.
- A memory node accepted a directory on tmpfs.

The options below were judged on paper, and only the chosen ones were built. The tests are `addresses.rs`,
`descriptors.rs` and `safety.rs` in `crates/tenure/tests/cli`.

## Identity

The dialler names the pool and the node that it wants, and both proofs cover those names. Naming only the pool would have
stopped the stray writes, but a channel to a dead node would still reach its successor, and hide the death from the watchers.

## Two nodes under one address

| Option | Why not |
|---|---|
| Close the old node's connections, and let it stay | Its clients come back to the new node, which cannot send them on to the old one's keys |
| The later start wins, by the clock | A wrong clock picks the wrong node |
| Only try the address, and leave if another node answers | A container resolves its own name to itself, so the old node would stay |
| Only leave when a later node joins | A mistyped `--advertise` would evict a healthy node |

So a node waits to join while its address leads to another. Once two are in the plan, each tries the address, and one that
finds the other there leaves. Failing that, the one that saw the other arrive leaves after a second. A node that wakes from
a pause looks like an arrival, so it leaves sooner than that.

All this applies only where `--advertise` differs from `--listen`. A node that holds the very socket has not been replaced,
whatever a stale plan says, and is spared the 200 ms that the first try takes.

The first version still held requests for 3.0 s, because the old node would not forward to its namesake and so waited out its
drain. With forwarding, which proved identity allows, and the trying of the address, the longest wait was 0.2 s.

## Descriptors

| Option | Why not |
|---|---|
| Lower the limit on clients by a fixed number | A node's own need grows with its threads and the fleet, and closed TLS connections linger uncounted |
| Refuse every caller above a limit | Other nodes come through the same port |
| Close a client when a dial fails | The client may be on another thread, and had done nothing wrong |

The host counts accepted sockets, plus the most of its own that it has ever had. Above three quarters of the limit, a caller must prove
to be a node. Above seven eighths, the oldest caller that has proved nothing gives way to the next.

## What a review of every connection and tool found

| Where | Found | Now |
|---|---|---|
| Forwarding, relays, watchers | Any node with the secret would do | Pool and node are proved |
| Telling a cut-off node that it is replaced | It went by address, so a replacement under that address silenced it | By node |
| A node's threads | Each found the pool for itself, and two could find different ones | The node stops |
| `backup`, `restore`, `import` | After a reconnection they could read or write another cluster, and adopt its slot map | Each connection must show the first one's `pool_id` |
| The same, without `--tls-ca` | They sent the password in the clear, and only then learned that TLS is required | They ask first |
| `status`, `top` | They showed the counters and hot keys of whichever node had the address | They check its id |
| Links to memory nodes, and the commands that change members | Nothing: each link checks the superblock, or has the boot id of one that did | |
| `import`'s source | Nothing: it never reconnects | |
| A compute node at its limit on clients | It refused other nodes too | They get in |
| A memory node | Silent callers kept their descriptors for 5 s, and could take them all | They give way |
| The metrics port | 256 silent callers failed every health check | They give way |
| Closed TLS connections | Up to 256 a thread kept their descriptors for 5 s | Not when those are short |
| A name's first lookup | It blocked the worker, and its heartbeat | The connection waits instead |
| `Signal::until` | Each waiter searched all the others | Each knows its place |
| Directories | A link or mount inside `--dir`, a RAM disk and `fuse-overlayfs` are volatile too | Refused |

Left as they are:

- `bench` trusts its slot map and sends its password at once, as the stock clients that it stands for do.
- A node that starts when all of its `--pool` addresses lead to another pool with the same secret joins that pool.
- A loop device over a file in memory, and a container's layer that is a btrfs or ZFS snapshot, look like disks.
- Logging blocks if nobody reads standard error.
