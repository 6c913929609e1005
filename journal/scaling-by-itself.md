# Scaling by itself

## The problem

Only Kubernetes could scale the fleet, only by load, and from a mean of rates. That query was empty at scrapes of 30 s, and gateways diluted it. The peak comes at a known hour, but nothing went by the clock.

## The figure (S222)

| Option | Outcome |
|---|---|
| The planner publishes the total | One series that moves between pods, and is absent at each election |
| A recording rule over busy time | It needs a window that fits the scrapes, and knowledge of threads and gateways |
| **Each process gives its share, and scalers add** | Chosen. Kubernetes's autoscaler does the sum itself, given a target of 1 for each pod. |

The figure is only as true as [the busy time](busyness.md) that it divides, which reads high at light loads.

A process that is not scraped is missing from the sum. Scalers shrink only after two minutes, which covers a missed scrape or a crash.

A saturated fleet cannot see the load that it holds back, so it asks for at most 1.8 times its size. From 24 to 96 nodes that is three steps, each with a pod's start. So a known peak is met by the clock.

## The scalers

KEDA has both triggers, and takes the greater. Prometheus could hold the schedule too, but knows only UTC, which is wrong for half of the year.

Without Kubernetes, each machine decides for itself from its number, so there is no controller and no remote login. To let a higher number stand in for a dead machine, each could count the lower ones that run.
But at a rise all idle machines would then start at once. So a dead machine is not replaced, and uses up some of the spare 45%.

## How far it was tried

KEDA, Kubernetes and systemd did not run. `kubectl kustomize` builds both sets of manifests, and `systemd-analyze verify` reads the units. The two scripts are tested with stand-ins for the programs that they call.
Prometheus 2.42 scraped real nodes and a gateway: it loaded the rules, all 44 queries of the dashboard gave data, and `tenure-scale.sh` read its figure from there. No fleet was scaled by it.
