# B227: a deletion lands after its final error

- **Found by** outside testing with a recorded load.
- **Symptom.** A `DEL` over two slots was told that it would not be applied later, and then was.
- **Cause.** It was given the first `UNKNOWN` of its parts. One that has ended comes sooner than one that is open.
- **Fix.** Outcomes are ranked (`Fate`), and a command of several steps gets the gravest. `FLUSHALL` does too.
- **Test.** `fate::tests::a_step_that_may_yet_land_outweighs_one_that_has_ended`.
- **Cost.** None.
