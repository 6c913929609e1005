# B126: `MOVED` to the node itself makes redis-py 4.6 scan no keys, and gives coredis errors

- **Status.** Open. It showed in 3 runs of 3 on `35b3e5e`, and not on 0.3.0 (2 runs), so it is a regression. The control passed.
- **Found by** running libraries and versions that the manual does not name through a join and a leave, and reading how they handle `MOVED`.
- **Shows as** `scan_iter()` ending with **0 keys of 100 and no error**, again and again, for redis-py 4.6.0 with its defaults and one thread.
  coredis 6.9.0 raises `Unable to map slot N to a primary node` (2 runs of 2; none on 0.3.0).
- **Promise.** "The result is complete, or some call fails" (`docs/commands.md`); joins and leaves cause no error (`docs/promises.md`).
- **Cause.** A slot that comes back to a connection that once redirected it is `MOVED` to the node itself (`refusal` in `commands/keyed.rs`). Valkey never sends that, and libraries take it for a failover.
  redis-py marks the node as a replica, and leaves it out of commands to all primaries until it next fetches a map. If that node is the lister, nobody lists. coredis removes the slot's only node.
  valkey-py 6.2.0 has the same code, which redis-py 8.2.1 has mended. Versions that give their name are mostly spared, because `retire_barred_pools` closes their connections first.
- **Suggested fix.** Never redirect a node to itself. Close every connection whose redirected slot comes back, whatever its library, and leave a request that comes first unanswered, as for redis-rs.
  Or serve the slot again when the request arrives alone, long after the redirect was sent.
- **Script.** `redirect_to_itself`.
