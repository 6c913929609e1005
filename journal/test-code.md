# Merging the test code

## The problem

Each hunt for bugs had brought its own tools. Five Python classes started memory nodes and made a pool, each in its own way, and three scripts did so by hand.
It was not known whether one command could still run all the loads.

## What was merged, and what was not

| | Before | After | What is left, and why |
|---|---|---|---|
| Places in `tests/known-bugs` that set up a cluster | 8 | 2 | `storm` gives each node a network namespace |
| Functions there that start a plain Valkey | 5 | 1 | |
| Parsers of replies there | 4 | 2 | The fuzzer's keeps each reply's first byte, and reads RESP3 |
| Linearizability checkers | 4 | 4 | The audit's, the benchmark's, the simulator's, and `storm`'s in Go. [The first three have different jobs](checking-every-answer.md#why-the-simulator-has-another-checker), and the audit's clients lack `storm`'s TLS |
| Rust harnesses for real processes | 2 | 2 | `crates/fleet`, and `tests/cli`, which starts single processes with wrong flags and damaged disks |
| Loads in the table | 44 | 44 | |

`tests/clients` keeps its short driver of `tenure dev`, which is also that command's test. `experiments/control_times.py` stands alone.

## What running every load found

`metadata_cuts` and `full_disk_matrix` ended at once, for lack of environment variables that `run --loads` does not set. Once it ran, the first used up its ports. Both now run with no settings.
The merge broke a third, `clocks`, which built its cluster without calling a constructor. The other 41 passed, two at a time on four cores.

## CI's time

About 12 of its 21 minutes are Rust tests, of which the audit takes 4, and the command line and serving 2 each. Those judge waits, so running more of them at once would make them [unsteady](steady-tests.md). It was left as it is.
