# The figures of 0.4.0, and how far hosts move them

## Steady rates

One sitting, by [the manual's method](../docs/performance.md#method), in thousands a second. The three systems ran in turn. The floor is a minimal program that only moves the same bytes, and ran once.

| | 9493c1a | 0.4.0 | Valkey | Floor | Aim |
|---|---|---|---|---|---|
| Multiplexed | 2,134, 1,981, 2,344 | 2,358, 2,616, 2,502 | 1,541, 1,084, 1,120 | 5,921 | 4,000 |
| Pooled | 435, 435, 536 | 508, 448, 484 | 280, 282, 304 | 827 | 650 |
| Only `SET`s | 158, 137, 139 | 262, 219, 270 | 461, 587, 610 | | 550 |

All three aims are missed. The pooled rate is within 9493c1a's range, so this sitting shows no gain there.

## The evening

Each run began with 6 s of saturated writes. A cell gives the late windows of ten, and in brackets the CPU seconds that the host withheld.

| Build | 700,000 multiplexed | 400,000 pooled | Others |
|---|---|---|---|
| 65813d0e, first host | 10 (405) | | 200,000: 0 (11); 400,000: 10 (141); 300,000 pooled: 7 (38) |
| 65813d0e, second host | 0 (0) | 0 (0) | 1.4 million with files in RAM: 5 (1) |
| A trial of the planner's changes | | | 1.1 million: 4 (1) |
| 0.4.0 | 0 (2), 5 (23), 0 (4) | 6 (32), 2 (4), 0 (10) | |

On the second host the floor's p99 at a steady 700,000 was 1 ms in each of 20 seconds. It did not run beside the other evenings.

**We had blamed the kernel's write-back for a late spell at seconds 31 to 37.** Dirty pages stay under 3 MB, and on a quiet host there is no such spell. Late seconds mostly follow the CPU time that is withheld in them.
The second pooled run of 0.4.0 does not: its p99 was 48 and 29 ms in two seconds with no event, and the cause is not known.

**With five cores withheld, the fleet did not recover.** Seven million requests failed, and it made 340,000 slot moves. The planner now moves less for such slowness, but the failure is not cured.

At 1.4 million with no disk, single compute nodes stall for 10 to 40 ms. Pacing their checkpoints was timed only on a starved host, which showed nothing.
