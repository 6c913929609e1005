# A write's long reply is copied in one turn

- **Found by** [B406](B406-tests-assume-a-quick-machine.md): `random_large_requests_stop_nobody` met a takeover in 3 runs of 3, alone on one busy core.
- **Cause.** A forwarded write saves its reply (S54). The store copied that reply, of up to 64 MiB, into fresh memory in one step, against S92.
  `perf`, sampled between a worker's calls of `epoll_pwait2`, showed turns of 73 to 82 ms of processor time. An heir waits 150 ms, so half a core was too little.
  `overrun_microseconds` counts only from 100 ms.
- **Fix.** An operation lends its reply as `Bytes`, and the annex shares it. With a reply of 60 MB through a gateway, that turn fell from 60 to 64 ms to 15 ms, which is the checksum. The longest turn is now 25 ms. Four replies each, on a shared machine.
- **Test.** `a_long_reply_is_saved_without_being_copied`, which fails with the copy.
