# B56: a join gave errors to node-redis's pipelines, and to ioredis with auto-pipelining

- **Found by** running each library's ways of batching through joins.
- **Showed as** `MOVED` thrown by `execAsPipeline()`, and ioredis's `slots allocation group`.
- **Cause.** node-redis fetches the map after a redirected pipeline, but does not send it again. ioredis queues commands by node, and checks them against its map again as it sends them.
- **Fix,** for node-redis. Only a request that cannot be part of a longer pipeline is redirected: the last that has arrived, unless it follows an unanswered one of its slot. The others are forwarded (`commands/pipelines.rs`).
  One redirect makes it fetch the whole map, so for a second only that slot is redirected.
- **Cost.** A client that sends only pipelines keeps its old map, and takes an extra hop for moved slots.
- **Not built:** announcing every move by `SMIGRATED`. By its source, node-redis raises an error if two nodes name the same new node at once, as they would in every join.
- **Left.** A pipeline of one command is the same bytes as that command: `join_gives_errors --short`. A pipeline right behind a redirect of its slot may not overtake it.
  ioredis fails whenever its map changes with commands queued, and no node sees its queue: `--auto-pipelining`. On Valkey 9.1, moving 384 slots gave it 100 such errors.
- **Test.** `serving::libraries::pipelines_are_forwarded_for_libraries_that_would_report_their_redirects`, which fails without the fix. The script passed 3 runs of 3, each of six joins.
- **On Valkey Cluster 9.1,** by `loads.on_valkey`, the first join gave the same errors in 4 runs of 4 of each script: 23 to 31 `MOVED`s, and 9 to 19 of ioredis's. Both controls passed.
