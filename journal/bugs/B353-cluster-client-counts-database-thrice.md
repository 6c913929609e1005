# B353: cluster clients counted and scanned a numbered database once for each node

- **Found by** outside testing of client libraries.
- **Showed as** 300 keys for 100, with node-redis and GLIDE on three nodes.
- **Cause.** Every node answers for the whole of a selected database, as a plain client needs. These libraries add the answers up.
- **Fix.** On the cluster port, only the node that has the database's slot answers, and the others give an error with the remedy. A cluster client and a plain one send the same bytes, and need zero and all, so no number would do.
  At first only those two libraries got the error. Now all clients do but redis-py and go-redis, whose cluster clients cannot select a database. It no longer goes by the lister, since former listers go on listing.
- **Tests.** `a_client_that_adds_up_the_nodes_answers_gets_no_numbered_database_twice`.
- **Cost.** Other plain clients, `valkey-cli` among them, need a gateway or the any-key port to count or list a numbered database.
