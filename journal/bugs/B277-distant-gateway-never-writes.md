# B277: A distant gateway can never write a key that others write

- **Found by** outside testing of 65813d0e, under stress.
- **Showed.** With a round trip of 400 ms, each `INCR` of a counter that a near client also wrote got `TRYAGAIN` after 10 s.
- **Cause.** Such a write is doubted (S22), and its front's word had to come within 0.5 s.
- **Fix.** S108. The 0.5 s count from the front's last pulse, up to 2 s in all. A frozen front holds a key no longer than it did.
  Letting a repeat carry the word was rejected: its client could hang up and write by a faster way while the repeat travels.
- **Test.** The drill `slow-callers`, and its sabotage S108.
- **Cost.** The key's other writes wait one round trip of the distant gateway, and 100 ms, for each of its doubted writes. S22 needs that round trip.
