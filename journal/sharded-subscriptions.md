# Where a cluster client's sharded subscription lives

**The problem.** Any node can serve any channel, so a subscription could outlive a move, and lose nothing. But ioredis and node-redis subscribe and unsubscribe at the node that their map names. After a join they had two subscriptions, and heard messages twice (B351, B513). A server cannot tell which connections are one client's.

Each run below had 24 channels, two joins, a wait of 3 s, and one message for each channel.

| Design | node-redis 6.4 | ioredis 6.2 | redis-py 8.2 | GLIDE 2.6 | go-redis 9.17 |
|---|---|---|---|---|---|
| Subscriptions stay, but for connections with ioredis's name | 9 twice | Right | Right | Right | Right |
| All are redirected, and get `sunsubscribe` and a close | Right | Right | `ConnectionError`, and 21 missing | Its other requests failed | Not run: see below |
| The same, but the last three keep theirs (chosen) | Right | Right | Right | Right | Right |

**The wrong guess** was that Valkey's one rule would suit every library, since all are written for it.

- redis-py ignores the push. After a close it subscribes at the same node, and then follows one redirect a second.
- go-redis, by its source, ignores the push and a redirect of `SSUBSCRIBE`, and keeps the connection. It would hear nothing for good.
- GLIDE sends its commands on the same connection, and moves its subscriptions by itself.

So those keep what they had, by rows that the table of quirks already had. A library that is not known gets the rule, which repeats nothing and tells of every gap.

**Why both a push and a close.** The push alone, as on Valkey, leaves a library that ignores it deaf and unaware. The close alone brings a library back to the same node with all its channels, and node-redis 6.4 then moves them all on the redirect, which older clients may not do.

**Relays.** Leaving relays out of some libraries' maps would have cost them the spreading of hot keys. Instead a node stops at once when its routes name another for the client, and that one starts 100 ms after its own routes do (S156). An exact rule needs the owner to stamp each message with the relays that it knows of, which was built once a slow relay had shown the need ([B922](bugs/B922-slow-relay-repeats-messages.md)).
