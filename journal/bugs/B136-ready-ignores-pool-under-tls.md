# B136: with TLS and a wildcard `--listen`, a memory node's `/ready` does not wait for the pool

- **Status.** Fixed. It is [B59](B59-ready-passes-too-early.md) again, which 0.3.0 has in every setting.
- **Found by** restarting a memory node on 0.0.0.0, with `--tls-ca` as the changelog says, and a certificate that names the host in `--pool` as [the manual](../../docs/security.md#tls) says. The files in `deploy/` escape it by `--tls-name`.
- **Shows as** `/ready` passing within 0.2 s while another node is down, so a rolling update would stop the next. The only sign is a line at the level `INFO`. Three runs of three.
- **Promise.** After a start, `/ready` passes only once the pool could do without any one memory node.
- **Cause.** `hold_back` opens the pool at the node's `--listen` address, which no certificate names. The same goes for a node that listens on its IP address and is known by a name.
- **Fix.** On its own `--listen` address, and only there, a memory node checks the certificate's authority and not its name.
- **Not chosen.** Staying unready until `--tls-name` is given: that flag cannot serve certificates that each name one host.
- **Test.** `a_memory_node_waits_for_the_pool_though_its_certificate_does_not_name_what_it_listens_on`, seen to fail without the fix.
