# Nodes that fail together

## The problem

Every thread became a node. The threads of a process are still killed, frozen and cut off together, and the control plane no longer knew which those were. Siblings were each other's witnesses,
so a process that no client could reach vouched for itself. Of 39 seeds of the simulator's `unreachable`, 14 failed.

## Witnesses

| Option | Verdict |
|---|---|
| Judge each node, by witnesses in other processes | Not built. Beside a process of eight nodes, one of a single node would have to witness all eight, and its report has room for three. It also multiplies the connections, each of which costs a handshake. |
| **Judge each process, dialling its nodes in turn** | Chosen. The verdicts are those that were tested before, and a process makes as many connections as it did. Afterwards 94 seeds of 94 passed. |

The price is that one closed port deposes its whole process, and is noticed up to 250 ms later for each node of it. A process counts as reached only once all its nodes have answered. Otherwise a joiner with
a closed port would be given keys, and lose them again.

The ring takes one process from each host in turn, so that neighbours are on different hosts.

## Heirs and relays

Heirs on the owner's host come last, if the other hosts have a third of the nodes. With fewer, those would take all of a large host's failures and watch all its nodes, so then only the owner's own process comes last.
Relays are taken from other hosts first, then from other processes. A host is the name in the advertised address, so containers on one machine count as several.

## A change to the simulator's client

A client that trusts only maps, and has none, used to send its request to the next seed. With two seeds, fetches and requests then alternated, so that every fetch went to the hidden one. That did no harm while the
other seed served every key. It now fetches again first.
