# B19 (K8): `import` from a stalled replica exited 0

- **Found by** reading the design, and then by stalling a replica's link.
- **Cause.** The import trusted `master_link_status:up`, which lasts through a minute of silence.
- **Fix.** It asks the replica's primary, through any chain, for its history and offset, and waits up to 10 s for the replica to reach that. If the primary cannot be asked, it fails and names it.
- **Test.** `data::valkey::an_import_refuses_a_replica_that_lags_with_its_link_up`, which fails on 0.3.0.
