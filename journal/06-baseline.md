# The baseline

The tag `baseline` is commit e19b724, the first on which every test passed and the main job ran from start to finish. Later
versions are measured against it. The parts were built side by side, so it already has relays, TLS and the simulator;
[05-cpu-per-request.md](05-cpu-per-request.md) has figures for an earlier commit.

One run of each, on 16 cores of an otherwise idle 32-core machine, driven by the `tenure bench` of commit aa49bb8 with
`--binary` and `--memory-cores 4`.

| `evening --rate 100k`, 2 million keys | |
|---|---|
| Answers | None wrong of 2,856,256; no request failed |
| Longest wait | 0.87 s |
| `GET` p50, p99 | 0.44 ms, 1.82 ms |
| `SET` p50, p99 | 0.98 ms, 3.01 ms |
| Seconds outside the latency limits | 5 of 50; the worst had a `GET` p99 of 31 ms |
| Keys back after the kill, the freeze | 0.42 s, 0.87 s |
| Balanced after 4 join, 8 join, 11 leave | 1.0 s, 1.25 s, 2.0 s |
| Pool verbs a read; verbs and bytes a request | 0.55; 1.00 and 948 |

Saturated, it answered 2.00 million requests a second pipelined and 473,000 unpipelined.
