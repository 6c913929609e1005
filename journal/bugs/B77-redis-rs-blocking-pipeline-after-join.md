Status: open. It still showed in one run on `fc0a153`.

# B77: after one join, redis-rs's blocking pipelines keep failing

- **Found by** running redis-rs 1.8.6, with its defaults, through joins and leaves on 0.3.0. It was not tried on a Valkey cluster.
- **Showed as** `MOVED` errors for 2,306 of 2,514 and 1,607 of 1,750 `cluster_pipe()` pipelines, until the run ended: 12 s, and 45 s under a mixed load. The control passed.
- **Cause.** The library's `recv_all_commands` takes an error reply as a value, so it neither retries nor fetches the map.
- **Suggested fix.** Forward for such a client, or else say so in the manual.
- **Test.** `tests/known-bugs/run BINARY B77` (`rs_sync_pipeline_after_join`).
