# B401: scripts with long replies that only read made a small pool answer `OOM`

- **Found by** an independent attempt to break B201's fix, which caused it.
- **Showed as** `OOM` for another client's `SET` in a half-full pool of 192 MiB, while 40 clients of a gateway ran an `EVAL` that returned 1 MB.
- **Cause.** The annex took replies of any length from writes that had changed nothing.
- **Tried and undone.** Keeping those only up to 64 KiB ended the `OOM`. But the drill `repeats` then failed, as such a write's repeat got `UNKNOWN`.
