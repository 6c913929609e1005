# B163: after one `UNKNOWN`, an ioredis connection's scans fail for ever

- **Found by** reading the code: `has_open_write` was never cleared. It was then shown on real processes, by killing an owner under a forwarded write while the pool was frozen.
- **Showed as** `TRYAGAIN` for every `SCAN` and `DBSIZE` of that connection, in all four tries over the 8 s after the pool was back. Its `GET`s worked. No answer was wrong.
- **Cause.** A write that "may yet be" applied bars its connection's listings. Other clients' connections are then closed, which ends the bar. ioredis's are kept, since it would forget the node.
- **Fix.** The node goes on probing the write's key after it has answered, and lifts the bar when the probe succeeds (`routing/doubts.rs`). That is the test by which it says "will not be later".
- **Cost.** One read at a time for each such group of writes, until the key is served or the connection closes.
- **Test.** `given_up::late::a_write_that_may_yet_land_bars_its_connections_listings_only_until_it_cannot`.

## A lead beside it that is harmless

`has_untaken_input` is false for a connection that awaits a pass and has nothing buffered. But a connection awaits one only with bytes in its socket, and the three callers that judge idleness
(`retiring`, `waking` and `pipelines`) also ask `is_readable`. So no leaver takes it for idle. The fourth only withholds replies until the next read, and replies hold none of the room that a pass waits for. This is by reading alone.
