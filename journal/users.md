# Users

## The problem

With one password for all, any team could list and delete any other's keys. Teams that come from Valkey already have an ACL file.

## Choices

These were weighed on paper, and only those in bold were built.

| Where users are kept | |
|---|---|
| In the pool, changed by `ACL SETUSER` | A login would wait for a partition, and fail with it. A gateway could not turn a client away before it had reached the cluster |
| **In a file that each process rereads** | Passwords and certificates already work so. Nodes differ for a second after a change |

| A script's commands | |
|---|---|
| Send the user's name, for the owner to look up | The owner's file may be older, and a gateway's may be another |
| Check at the front afterwards | The writes have been saved by then |
| **Send the rules as text** | About a hundred bytes a script. Only restricted users pay |

The first version parsed the rules as it decoded the order. A transaction of a thousand scripts, each with 256 patterns of 8 KiB, would then hold 2 GB.
They are now parsed when a script starts, and a thread keeps the last sixteen.

| A gateway's orders | |
|---|---|
| Check each at the owner, against the gateway's user | Every forwarded `GET` would pay, and orders such as listings are no commands |
| **Admit only a user that has nothing to be kept from** | Otherwise a restricted user could open a gateway's channel and send any order |

Valkey lets any user with `SCAN` list all keys, any with `FLUSHDB` delete them, and any with the channel hear of them. Key names hold ids of riders, so here those follow the key patterns.

The password flags were three roles with a list of their own. They are now three built-in users, so there is one check.

## One table

The table of commands gained each key's flags and the categories that do not follow from a row. `COMMAND` and the rules both read it.
One test compares every row with Valkey 9.1's. Another gives both servers one file, and compares `ACL DRYRUN` for every command with 16 pairs of keys and two users.

## What failed

- The comparison found that Valkey allows `PFMERGE key`, with no source, to a user who may only read that key. Tenure refuses it.
- `tenure backup` as a user without the rights retried for a minute before it said so.
