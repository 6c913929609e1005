# Where a compute node's memory went

A node's resident memory should stay within its cache and 16 MiB a thread. With 1.2 MiB of cache it was 31 to 38 MiB.
Today's figures are in `docs/elasticity.md`.

## The profile

`/proc/PID/smaps` showed 9.7 MiB of program and libraries, which the nodes on a machine share, and 17 to 25 MiB of
private memory. I suspected receive buffers pinned by slices. heaptrack, on a build with the system's allocator, found
only 7.1 MiB live under steady traffic, against 28.5 MiB during the bulk load before it:

| Live, in steady traffic | MiB |
|---|---|
| The links' tables of verbs in flight | 1.5 |
| Their receive buffers | 1.1 |
| Their send buffers | 0.9 |
| The arenas for requests and replies | 1.4 |
| The cache: pages, values and tails | 1.1 |

So there were two problems. Most of what was live had been sized by a past burst. And the allocator kept about twice
that again: a node that joined after the load had 11 to 13 MiB where one that took part had 22.

## Allocators

```sh
tenure bench steady --compute 4 --cache 1238KiB --rate 100k --duration 10s --keys 500k --server-cores 0
```

One node's private memory some seconds after the load, in MiB. One run each, on a busy machine. The variants were
preloaded into the build with the system's allocator.

| Allocator | Private memory |
|---|---|
| mimalloc 3 | 22 |
| The same, purging at once instead of after 1 s | 20 |
| The same, without its 4 MiB pages | 20 |
| mimalloc 2 | 19 |
| glibc | 24 |
| jemalloc, purging within 1 s | 11 |

Purging sooner did not help mimalloc, so what it keeps is most likely pages that a few live blocks pin. jemalloc gives
each block of 16 KiB or more an extent of its own. Saturated, on a quiet machine, the build with jemalloc and paced cleaning
answered 2.11 and 2.17 million requests a second, against 1.89 and 2.08 million before. So jemalloc stayed, though it needs
`make` to build.

Huge pages had been turned off earlier. With mimalloc they cost about 10 MiB.

## The rest

At 60,000 requests a second:

| Change | Private memory | Verdict |
|---|---|---|
| jemalloc, and smaller reads of survivors | 8.1 to 9.1 | |
| No thread cache, one arena, or purging at once | 7.7 to 8.9 | No gain |
| Fat link-time optimisation | The program's pages fell by 0.6 | Left out: the build takes twice as long |
| Links and arenas give back idle buffers | 5.6 to 7.9 | Kept |
| That, with one arena and purging within 0.2 s | 4.8 | Left out: 10,000 page faults in 2 s at saturation, against 2,000 |

What remains above the aim is mostly the program. 6.7 MiB of its 7.7 MiB of code is resident, though a compute node runs
much less: the kernel maps the neighbours of each page that it faults. Unmapping those after the start would lower the
figure and free no memory, so it was not done.
