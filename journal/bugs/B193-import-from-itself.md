# B193: an import from the cluster itself lost writes

`tenure import --overwrite --from X` exited 0 when X was the destination's own gateway or node. That is an easy slip once a gateway listens where Redis did.
It wrote the values that it had read over newer ones: 245 of 500 counters that were in use lost acknowledged increments.

A write's version did not help, since it is asked for after the value has been read. `export` already compared the two pools' ids, but in its own code, and only after it had advised `--overwrite`.

Opening a destination now takes the source's pool, and compares that first. `a_cluster_is_not_copied_onto_itself` guards it for both tools.
