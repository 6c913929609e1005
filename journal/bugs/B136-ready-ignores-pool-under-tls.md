# B136: with TLS and a wildcard `--listen`, a memory node's `/ready` does not wait for the pool

- **Status.** Open. It is [B59](B59-ready-passes-too-early.md) again, which 0.3.0 has in every setting.
- **Found by** restarting a memory node on 0.0.0.0, with `--tls-ca` as the changelog says, and a certificate that names the host in `--pool` as [the manual](../../docs/security.md#tls) says. The files in `deploy/` escape it by `--tls-name`.
- **Shows as** `/ready` passing within 0.2 s while another node is down, so a rolling update would stop the next. The only sign is a line at the level `INFO`. Three runs of three.
- **Promise.** After a start, `/ready` passes only once the pool could do without any one memory node.
- **Cause.** `hold_back` opens the pool at the node's `--listen` address, which no certificate names. The same goes for a node that listens on its IP address and is known by a name.
- **Suggested fix.** Read the node's own disk with no check of the name, and then go by the directory's addresses. If the disk is in a pool that cannot be opened, warn.
- **Script.** `ready_ignores_pool_under_tls`.
