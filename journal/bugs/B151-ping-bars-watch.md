# B151: a program that begins with `PING` is taken for GLIDE, and refused `WATCH`

- **Status.** Open. It showed in 3 runs of 3 on `0afdc07`, and not on `35b3e5e` or 0.3.0, so it is a regression. The control passed.
- **Found by** reading how the fix of [B20](B20-watch-commits-unwatched.md) knows a renamed GLIDE, and trying libraries that the manual does not name.
- **Shows as** `ERR this client library, as it is set up, drops a WATCH unnoticed`, with no fault, for the life of the connection. coredis 6.9.0 shows it with its defaults, on both ports, once the program has called `ping()`.
  So does redis-py 5.2.1 with `protocol=3` and a `lib_name`. The same programs commit without the `ping()`.
- **Promise.** `docs/clients.md` lists the libraries that may not watch, and the signs by which nodes know them. It has neither these nor this sign.
- **Cause.** `Session::is_glide` takes any unknown name in RESP3 for GLIDE if a `PING` or `READONLY` follows the greeting within a second. A program's check of its server is the same bytes.
- **Suggested fix.** Do not let `PING` alone bar `WATCH`, or require more of GLIDE's greeting. If it stays, the error and the manual should name the sign.
- **Test.** `tests/known-bugs/run BINARY B151` (`ping_bars_watch`).
- **Done so far.** The error now says what to change, and coredis is known by its name. Letting such clients watch would bring back silent lost updates for a renamed GLIDE, which is worse.

Since [B203](B203-node-redis-commits-unwatched.md), every library that is not known to report a lost watch needs the `watch:` name, whatever its greeting. So this is wider than it was, and stays open until each such library has been tested.
