# `FLUSHALL` of 7.5 million keys under one hash tag takes minutes

- **Status.** Slow, and not stuck. Nothing was changed but the manual.
- **Cause.** A flush works on 32 partitions at once, but within one it lists and deletes 128 keys at a time, each step after the last one's sync.
- **Measured** on a debug build and a busy machine: 250,000 keys took 5 s, and a million 16.5 s. Of 7.5 million, 4.1 million were gone when the run was ended after 165 s. `DBSIZE` fell throughout, by 14,000 a second at first and 33,000 at the end.
