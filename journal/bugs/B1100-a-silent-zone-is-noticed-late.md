# B1100: on a slow network, a zone that falls silent is noticed late

**Open.** Found while testing [B940](B940-heirs-split-the-seats.md)'s fix. No answer was wrong.

**How it shows.** With round trips of 90 ms and a zone frozen, the last partition was taken after 4.5 s, where a kill takes 2.2. That is one run of `zone_loss_leaves_partitions_unserved --freeze`, and within the promise.
The simulator's jitter has a longer tail, and there it is not. In four evenings the takeovers took 3.0 to 3.9 s, 53 to 229 requests failed, and the longest waits were 5.9 to 7.0 s. Each partition was taken once.

```sh
cargo run -p tenure-sim -- evening --weight 200 --load 10 --pool-delay-us 40000 --pool-jitter-us 48000 --patience-ms 3000 --loses-a-zone
```

**Cause,** by the code and not by a trace. An heir allows for a slow network twice. Its lateness adds up to 1.5 s to the wait. And each of its rounds counts as about one beat of silence, however long it took, so at 90 ms that wait passes at half speed or less.

**Not built:** let a round count for as long as the heir's quickest recent one took. A stall would still count as one round, and steady distance would no longer stretch the wait.
