# B1120: one machine of two came back from a snapshot, and writes that the other had were lost

- **Status.** Fixed, in C80. It is what the first fix of [B903](B903-lost-machine-takes-writes.md) left.
- **Found by** an attempt to break that fix.
- **Showed as** 101 of 400 acknowledged writes reading as absent, while every tool called the pool sound. The third seat had been down when the log moved.
- **Cause.** Only `accept-loss` read deposits. Heirs and checks took three untrusted seats for all that there was, and two had gone back together.
- **Fix.** Whoever cannot trust a partition's seats, and finds two on one host or in one zone, reads the other members' places too, and goes by the greatest root. No operator is needed.
- **What is left.** A member that does not answer within 2 s is done without, or a power cut would need every member back. So the writes are still lost if the deposit's member is away as well.
- **Tests.** The drill `lost-zone`, which catches the sabotage `C80.heir`, and the guard `machine_from_snapshot_loses_writes`.
