# Where TLS goes

Three protocols needed it: clients', peers' and the pool's. All three run in the simulator, and none was to get
slower without it. Every figure here is from a shared 32-core AMD EPYC virtual machine at a load average of 30 to 100.

## A layer over the host

| Option | Verdict |
|---|---|
| In each protocol | Three integrations, each with its own buffers and readiness, in code that the simulator runs. Not built. |
| A branch in the real host's read and write | Puts rustls in the crate that everything depends on. Not built. |
| Kernel TLS | Fewer copies, but needs a kernel module that containers often lack. Not built. |
| A second host that wraps the real one | Chosen. A plain node never constructs it. |

The host's promises made it harder than it looked. A short read means that the socket is drained, so a session must
decrypt until the reader's buffer is full, and keep the rest. A write that was accepted will be sent, so the layer
watches events to flush, and a closed connection lingers. That includes one that is turned away before its handshake:
without it, a cut-off node's `CLUSTERDOWN` would never reach a TLS client.

Plain TCP, five alternating runs of the commit and its parent: medians of 120,000 and 127,000 requests a CPU second,
with ranges of 113,000 to 138,000 and 114,000 to 148,000. The noise hides any difference, and the code on that path
is the same.

With TLS everywhere a CPU second serves about a fifth fewer requests ([the last section](#what-it-costs)). In a
compute node's profile AES-GCM was under 5% and `memmove` 12.5%, so the next gain is in rustls's copies, not the cipher.

## The provider

rustls prefers aws-lc, for its post-quantum key exchange, and marks ring as deprecated for lacking it. Building
aws-lc took 80 CPU seconds, and ring 17. Everyone who builds Tenure pays that, with TLS or without, so it is ring.
Changing is one function and one feature.

## A wrong guess

We expected a handshake to cost about 0.1 ms of a serving thread, and measured 1.4 ms: 180 at once would outlast a
lease. The profile showed P-384. Moving X25519 to the front changed nothing (1.25 ms), because the server chooses by
a rank of its own. With P-384 removed, a connection costs 0.34 ms, sockets included.

## Faults

`tenure bench chaos --duration 40s` with TLS on every connection gave no wrong answer in 427,658, and no failed request.

## What it costs

Requests served by one CPU second of all nodes together, with two compute nodes, four memory nodes, and 90% GETs.
Each is the median of three alternating runs of `scripts/measure-tls.sh target/release/tenure 3 --warmup 1s FLAGS`, on
a 32-core AMD EPYC virtual machine that was busy with other work. Runs differ by up to 18%.

| Flags | Plain | TLS | Change |
|---|---|---|---|
| `--closed 2000` (pipelined, 1,000-byte values) | 120,000 | 99,000 | -18% |
| `--closed 2000 --value-size 100` | 127,000 | 101,000 | -20% |
| `--closed 64 --pipeline 1` | 24,600 | 18,200 | -26% |

A new connection costs its listener about 0.35 ms of CPU, with a P-256 certificate.
