# B114: of two nodes, an unreachable one can keep its keys for over 4 s

- **Found by** more seeds of the simulator's `unreachable` recipe, of which 1 failed. It is open, and has not been tried on real processes.
- **Steps.** `tenure-sim replay 9 --recipe unreachable`, at `06eb92e`. One of two compute nodes goes silent to clients and to the other.
- **Showed as** a verdict 4.2 s after the fault, where 2.4 s is usual, and a client that waited over 5 s.
- **Cause.** Not traced. Both witnesses had reported by 2.2 s. Between two nodes the verdict also needs the missed one to have no requests, and not to be strained.
