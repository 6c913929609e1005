# B102: a node ignored TLS's `close_notify`

- **Found by** running redis-py 8.2.1's asyncio client over TLS.
- **Showed as** `aclose()` taking 5 s and raising `TimeoutError`, with no fault. And a `FLUSHALL` whose client had timed out and closed went on, and deleted over 400 of 500 keys that were set afterwards.
- **Cause.** asyncio sends `close_notify`, and keeps the socket open until the other side answers. The TLS layer took that end for "nothing yet", and only the socket's end counted as a hang-up.
- **Fix.** A read reports the end once all that came before it has been read. `Stream::has_hung_up`, which every guard uses, also asks the layer. That decrypts up to 32 KiB ahead, so it sees a goodbye while the connection is not being read.
- **Options.** Decrypting at each event would copy every request once more, and hold memory for each connection that is made to wait.
- **Limit.** A goodbye behind over 32 KiB of unread requests is seen only when the node has read that far, or when the socket closes.
- **Test.** `a_goodbye_is_a_hang_up_before_it_is_read_and_the_end_when_it_is` in the TLS layer's tests.
