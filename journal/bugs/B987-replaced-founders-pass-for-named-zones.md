# B987: a pool with no zone names is taken to have them

- **Status.** Open.
- **Found by** outside testing of the operator's tools.
- **Shows as** `zones_are_named`, a false `can_lose_a_zone` and a refused `add-memory`, if 0.4.0 replaced or moved all the first memory nodes.
- **Cause.** An entry of 0.4.0 has only a hash of a name or of its first host. Once no founder is at its first host, `Domains::new` takes them for named.
- **Not chosen.** Guessing the other way would call a pool safe that has names, and a node without one. The entries cannot tell, so a cure needs the operator's word.
- **Script.** `replaced_founders_pass_for_named_zones`.
