# B353: cluster clients counted and scanned a numbered database once for each node

- **Found by** outside testing of client libraries.
- **Showed as** 300 keys for 100, with node-redis and GLIDE on three nodes.
- **Cause.** Every node answers for the whole of a selected database, as a plain client needs. These libraries add the answers up.
- **Fix.** Partly. On the cluster port, only the node that lists keys answers those two libraries, and the others give an error with the remedy. Answering zero would suit their cluster clients. But their plain clients declare the same names, and would be told in silence that the database is empty. So the script that showed the bug now stops at that error.
- **Tests.** `a_library_that_adds_up_the_nodes_answers_gets_no_numbered_database_twice`.
- **Cost.** Their plain clients get the error too, and need a gateway or the any-key port. A cluster client under another name that selects a database still counts it once for each node.
