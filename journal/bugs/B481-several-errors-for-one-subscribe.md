# B481: One refused `PSUBSCRIBE` got several errors, and shifted later replies

- **Found by** independent testing of clients.
- **Showed:** at the cluster's limit of patterns, `GET`s behind it gave node-redis and ioredis other keys' values.
- **Cause:** Each topic had its own outcome. Counts were also taken as requests were read, so those behind a refusal were too high.
- **Fix:** S136. A request has one outcome, however long it is, and is counted when those before it are settled. It holds its early messages, so none follows an error.
- **Test:** `a_request_over_a_limit_gets_one_error_and_changes_nothing`.
- **Cost:** A long request's confirmations come together, at its end.
- **Left:** Until its error, a refused request takes room, and counts as a subscription for RESP2 commands that are pipelined behind it.
