# The allocator's huge pages

A compute node's resident memory should follow its cache budget. Under `tenure bench steady --keys 100000
--compute 1 --memory 2 --cache 16MiB --rate 30k --duration 4s --overwrite 1`, which loads at full speed first, it
did not, so mimalloc's settings were tried through its environment variables. The figures are the node's anonymous
resident memory in MiB, on a machine too busy to compare CPU time.

| Settings | Peak, while loading | At the end | Runs |
|---|---|---|---|
| Defaults | 85, 88 | 53, 48 | 2 |
| No huge pages | 71, 75 | 42, 43 | 2 |
| No huge pages, purge after 100 ms instead of 1 s | 59 | 38 | 1 |
| No huge pages, purge at once | 54 | 34 | 1 |

One more run of each of the last two used under half the CPU time of the others, so it probably ended early, and
is left out.

Huge pages are now off in compute nodes; a memory node still asks for them for its image. The purge delay stays:
shortening it means more system calls on a serving thread, whose cost was not measured, and the binding does not
name the option. `MIMALLOC_PURGE_DELAY=100` sets it for those who are short of memory.
