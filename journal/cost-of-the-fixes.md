# What the fixes of 0.3.0's bugs cost

Each file in [bugs/](bugs) has the cost of its own fix in waits and refusals. This is their cost in throughput, at `862f8f1` against `df359a6`.

On an otherwise idle 32-core virtual machine, three alternating runs each of `tenure bench steady --duration 6s --server-cores 16 --compute 12`, in thousands of requests a second:

| With | Before | After |
|---|---|---|
| `--closed 32k` | 1,717, 2,026, 1,625 | 1,897, 1,945, 2,027 |
| `--closed 2k --pooled` | 463, 513, 497 | 523, 590, 524 |
| `--closed 32k --expiring 100% --expiry 1h` | 1,072, 1,969, 1,495 | 1,746, 1,765, 1,580 |

The host withheld more CPU from the first commit's runs, so no gain is claimed. Any cost is smaller than that noise, also where reads must confirm the time.

The second round of fixes, at `b662124` against `8dd6fd5`, measured in the same way:

| With | Before | After |
|---|---|---|
| `--closed 32k` | 2,003, 1,883, 2,249 | 1,937, 1,688, 2,048 |
| `--closed 2k --pooled` | 461, 534, 585 | 491, 525, 490 |

Each multiplexed run was 3 to 10% below the one before it, so a cost of about that size is likely, though the ranges overlap. It was not traced to one fix. The pooled runs show no consistent difference.
Forwarding through the any-key port, which changed most, was not measured.
