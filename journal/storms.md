# Storms of reconnections, and overload

## Handshakes

14,000 TLS connections came at once, to a node that was serving a pool. That pool's `GET` p99 was 0.7 to 2.6 s for three seconds, and witnesses could not reach the node.

New connections already had a rotation of their own, but with 4 ms of each turn, and a request takes several turns. A pool that is slowed opens more connections, and those joined the end of the storm's queue. So did the second half of every handshake:
half the callers were connected after 4.72 s, and all after 4.79 s.

New connections now get 0.2 ms of a turn. While over 256 wait, every other visit is to the newest. Newest first alone could starve the oldest, and a short queue keeps its order, because a script may send each command on a new connection.

On a quieter machine, one run then gave a p99 of 4 to 7 ms in the storm's seconds, and 3 to 5 ms outside them. Half were connected after 2.85 s, and all after 4.26 s. The two changes were not measured apart.
The longest wait was still 1.8 s, probably of a connection that arrived in the middle of the storm.

## Refusing early was not built

At twice its capacity a node makes everybody wait. `TRYAGAIN` for the surplus looks like the cure, and on paper it is not:

- [A refusal is final for its connection](refusals-are-final.md), so each would close one, after holding up its replies.
- Cluster clients try again, about a dozen times in a second, and most of a request's cost is its socket calls. The refusals would take the capacity that they were to save.
- The queue is in the client, which sends its oldest request first.

It would need a refusal that clients do not retry and that bars no slot, which is safe only for reads. [What was built instead](overload.md).
