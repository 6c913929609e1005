# B504: a detained write undid a later one on the any-key port

- **Found by** a recorded load under faults. It was new since 65813d0e.
- **Showed.** A client sent a slow `EVAL_RO` and `SET k old` to a node that did not own k, and closed at once. `SET k new` was acknowledged through the same node, and k then went back.
- **Cause.** S25 let other connections pass the detained write. As it left, its client's early hang-up still counted as a half-close. The owner doubted nothing, since both writes came from one front.
- **Fix.** [B495](B495-write-behind-a-slow-command-lands-late.md)'s. A write already asked `has_given_up` as it left.
- **Test.** The drill `given-up-writes`, in the seeds that begin with `EVAL_RO`.
