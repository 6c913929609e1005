# B272: A hot key with a large value makes a gateway close its prompt clients

- **Found by** outside testing of 65813d0e, under stress.
- **Showed.** Of 1,000 prompt readers of one value of 500 KB, over 400 were closed when its owner left. Subscribers of one large message were closed in the same way.
- **Cause.** Connections share the bytes of one answer or message, and the front counted them once for each.
- **Fix.** S106. The front knows which replies are the same memory, and counts it once. Handing the answer out as there is room was rejected: it would hold up the channel for memory that is not used.
- **Test.** `a_reply_that_many_clients_await_counts_once`, and `hot_large_key_closes_readers` in tests/known-bugs.
- **Cost.** An allocation and a few look-ups for each reply of 2 KiB or more.
