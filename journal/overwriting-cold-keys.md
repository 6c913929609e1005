# Overwriting a key that is not cached

## The problem

The index files keys by hash, so when a `SET` meets an old entry with its hash, only the old record says whether that is
the same key. Somebody has to read it, or the old record's space is never reclaimed and the key count drifts.

## Options

- **Settle later.** The `SET` reads nothing. The next checkpoint reads the first 112 bytes of each doubtful record, 512
  at a time, on the bulk connection. A key that was cached when it was written needs no read.
- **Read first.** The `SET` loads the key as a `GET` would, and tells the checkpoint what it found. This is
  `experiments/read-before-overwrite.patch`. It reads the whole record; a version that read only the head would save most
  of its extra bytes, and none of its verbs or its wait.

## Measured

Each pair ran at the same time, once, on a busy machine. The counts are dependable; compare latencies only within a pair.

```sh
[READ_FIRST=1] tenure bench steady --server-cores 0 --keys 500k --rate 40k --writes 50% --duration 12s --overwrite 0.2 FLAGS
```

| FLAGS | Side | Verbs a request | Pool bytes a request | SET p50 |
|---|---|---|---|---|
| `--pool-ratio 2` | Settle later | 0.97 | 887 | 2.08 ms |
| | Read first | 1.02 | 1,109 | 2.24 ms |
| `--pool-ratio 2 --skew 0` | Settle later | 1.57 | 1,292 | 1.97 ms |
| | Read first | 1.57 | 1,766 | 2.38 ms |
| `--pool-ratio 5 --skew 0 --value-size 32` | Settle later | 1.61 | 523 | 17.5 ms |
| | Read first | 2.11 | 781 | 27.8 ms |

Bytes written were the same on both sides. In the last pair the index does not fit the cache, so reading first also costs
a page for each put, where the checkpoint reads every page once anyway. That pair ran while the machine was overloaded.

## Decision

Settle later. Reading first saved nothing in any row, and puts a round trip or two before every cold write. What it would
buy is an exact count of keys and of garbage between checkpoints. `DBSIZE` gets its exact answer by merging the log on
demand instead, and garbage cannot be freed before a checkpoint in any case.
