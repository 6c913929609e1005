# Bytes in flight

A node's only bound on requests and replies was to close the connections that held the most. That missed whatever was not in a connection's buffers ([B42](bugs/B42-forwarded-replies-memory.md),
[B43](bugs/B43-closed-writers-memory.md), [B44](bugs/B44-unconfirmed-replies-memory.md)), and punished clients that had done nothing wrong. [The manual](../docs/production.md#a-compute-nodes-memory) has the limits.

## Decisions

| Question | Choice | Why not otherwise |
|---|---|---|
| Who holds a request's charge? | Its operation | A connection can close first |
| When does reading stop? | Before a request is read on, until there is room for all of it | Stopping at a total leaves every request half read, and none can finish |
| One limit for clients and other nodes? | One each | Two nodes that are full of requests for each other would both stop reading |
| One queue? | One for each size | A small request would wait behind gigabytes |
| Where does a reply wait? | In the store, before it is made | Its size is unknown until the owner has the value. Closing the partition's lane would stop its other keys |
| Who is waited for? | Only clients that would finish within 3 s | A few that never read, or stop halfway, would hold all the room. They keep their old allowance, and are closed first |

## What failed

- **Room in order of asking.** 60 clients read eight 4 MB values each, of 32 keys. The keys' lines took turns, so clients got later replies before earlier ones, could send none, and 33 were closed. With the oldest job first, none was.
- **One room for short and long replies.** With readers limited to 120 MB/s, a 2 KB read waited 10 s behind the long ones. Short ones now have their own.
- **Counting only replies that exist.** 400 clients read 32 values of 200 KB each, and half were closed, again for replies out of order. Expected replies now narrow the windows.

## What remains

Replies that finish out of order wait in their connection's buffers, and nothing can be held back for them without risk of deadlock. If they reach the limit, the largest connections are closed as before.
A forwarder that freezes with 48 MiB of replies unsent holds up the owner's long replies until its channel is given up, after at most 4 s.

## Measured

Peak resident memory of the largest node, with little cache, on a busy machine. No memory limit was set.

