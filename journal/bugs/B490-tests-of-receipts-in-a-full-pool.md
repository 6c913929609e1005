# B490: two tests of receipts in a full pool failed now and then

**Found by** CI, which refused a submission for the first. Both tests were wrong, and the store was right.

## `a_full_pool_saves_a_long_reply_only_for_a_write_that_frees_as_much`

**How it showed.** A delete that frees one byte and has a reply of 70 KB was saved, where the test expected `Full`.
That happened in 1 run of 20, with all 20 at once on four cores.

**Cause.** The test took one refused put to mean that the pool stays full. But C22 refuses puts while the cleaner still gains room:
after the first refusal, two of seven runs took 1 and 73 more puts. A reply that counts as a put may have that room too.

**Fix.** Each delete notes, as it executes, whether the pool is full. The old assertions are made of the first that met a full pool.
With S112 changed to let every reply borrow, the test fails 3 times of 3, and likewise with none allowed to.

**What failed.** A version that deleted until a reply was refused noticed those changes in only 3 runs of 5.
Another looked at the pool and submitted in one turn, but jobs do not execute in the call that submits them.

## `a_full_pool_takes_deletes_that_have_receipts_and_a_refusal_stays_one`

**How it showed.** In 18 of the same 20 runs, 24 to 311 of about 450 deletes were refused, unapplied, after 2.0 to 2.2 s.

**Cause.** Their replies are 900 KB, in a pool of 1.3 MB, so they pass in many small batches with cleaning between.
On a tenth of a core that takes more than the 2 s for which a job may wait. The test asserted the machine's speed.

**Fix.** It is two tests now. One deletes eight keys at a time, and none may be refused. The other sends all at once, as before:
none may get `Full`, at least eight must be done in each round, and those that timed out must later find their values.

**That was looser on speed,** as [a check](../checks-of-changed-tests.md) found: a much slower cleaner would pass. So the old assertion is back, in simulated time.
The drill `DeletesInABurst` has the same pool and burst, and every delete must be done, within 1 s where the old test gave 2 s. In 675 seeds the burst took 0.18 to 0.52 s.
With 60 ms added to each cycle it took over 1 s in 16 seeds of 20, and with 160 ms deletes timed out in all 20. It cannot see a cleaner that only uses more CPU.
