# Lua scripts

## The problem

In 0.2.2 all seven lock and rate-limit libraries that were tried failed for want of `EVAL`. A script is a client's code, and it runs
on a worker that is deposed after 500 ms of silence. So it must stop when told, wherever it is.

## Stopping a script

| Option | |
|---|---|
| Yield a Lua coroutine from a hook, as [request-budget](request-budget.md) planned | Not built. Lua 5.1 cannot yield inside `pcall`, a metamethod or a callback, so `pcall(function() while true do end end)` escapes it. |
| Run each script on another thread | Not built. It alone would hide the long single operations below. But each `redis.call` would cross threads, and the simulator could not run it. |
| A machine stack for each script (kept) | The hook, a built-in function and `redis.call` all switch back to the worker. Lua never sees the store. |

Hooks do not run inside C. Lua's pattern matcher is exponential and recurses without limit, so it is replaced; 5,000 random patterns
agree with Valkey. `table.sort`, `concat`, `insert` and `unpack` are wrapped. `load` is absent, since it takes unverified bytecode and
compiles without a pause. Lua's `xpcall` runs its handler with hooks off when the hook raised the error, so it is rebuilt on `pcall`.

The first guess was that Lua could have the whole budget. These are the longest waits of another client's `PING`, in ms, on a busy machine:

| Script | Heap of 72 MiB | 32 MiB, with more functions replaced (kept) |
|---|---|---|
| `while true do end` | 20 | 13 |
| `upper` in a loop, on 15 MB; on 8 MB | 304 | 21 |
| `sha1hex` in a loop, on 30 MB; on 10 MB | 211 | 17 |
| A table that grows for ever | 239 | 39 |
| `<` on 10 MB of zero bytes | 494 | 265, still too long. A release build takes about 110, and Valkey 310. |
| Compiling 13,000 `or`s | 235 | Refused |

[B46](bugs/B46-script-holds-its-thread.md) later dealt with the steps that were still too long.

## Undeclared keys

Valkey lets a script use any key of its slot. Here a job holds its place in its keys' lines before it runs. To allow more, a script that
met a new key would have to be dropped, queued again with that key, and run again: once for each key, and perhaps for ever if the
names come from the clock. It would also lose its place among its connection's requests. The four libraries that are tested declare their
keys, so it is an error that names the key.

## Where a script is looked up

If the owner looked it up, a client of the any-key port would get `NOSCRIPT` from nodes that it cannot reach. So the receiving node
does, and the text travels with the work. The `NOSCRIPT` travels too, so that `MOVED` comes first: redis-py loads a script
only on the nodes in its map, and tries just once more. A script without keys names a stand-in, because only a store enforces the budget.

## Speed

[The last section](#measured-against-valkey) has the figures. The worst gaps to Valkey were `gmatch`, at 8.1 times, and `table.insert`, at 2.9.
Skipping ahead to a match's first byte and returning positions made the first 3.7. A C fast path made the second 2.1; a leaner Lua
wrapper had not helped. What remains is spread thinly over the matcher and the binding.
With 800 requests in flight, a rate limiter costs a compute node 9.5 µs against 4.8 for `INCR`; Valkey's figures are 3.7 and 1.9.

## Valkey's own tests

Those of 9.1.2 for strings, counters, hashes, deadlines, keys, transactions, scans, the protocol, `COMMAND` and scripts were run through
the any-key port, with `--cluster-mode --singledb --durable`, ignoring `CONFIG SET` and errors in set-up. Most failures need
absent commands. Four others were fixed: the error text of `SETRANGE` past the limit (two tests), the error for a header whose CR has no
LF, and the type of `COMMAND INFO`'s last field. The rest are [listed as differences](../docs/commands.md#differences-from-valkey).

## Measured against Valkey

Medians in ms, through redis-py, one request at a time: `scripts/time-scripts.py TENURE_ANY_KEY_PORT VALKEY`. Tenure has one thread and
two copies; Valkey 9.1 has one copy and `appendfsync always`. All share a disk and 32 busy EPYC cores, so compare within a row.

| | Tenure | Valkey |
|---|---|---|
| `INCR`, for comparison | 0.89 | 0.59 |
| A rate limiter: `EVALSHA`; `EVAL` | 0.84; 1.08 | 0.55; 0.65 |
| `EVAL` of a 56 KB script | 1.23 | 0.87 |
| A short read: `EVALSHA_RO`; `EVAL_RO` | 0.13; 0.14 | 0.05; 0.07 |
| 1 MB: write; read | 8.2; 4.2 | 4.1; 4.2 |
| 10,000 `HINCRBY`s | 19 | 27 |
| On 110 KB: `cjson` both ways; `gmatch` | 15; 7.6 | 6.2; 2.0 |
| 100,000 `table.insert`s; a million loops | 20; 17 | 9.5; 13 |
| `SCRIPT LOAD`: short; 56 KB | 0.05; 1.7 | 0.06; 1.7 |
| `SCRIPT EXISTS` of 1,000 | 1.1 | 1.2 |
