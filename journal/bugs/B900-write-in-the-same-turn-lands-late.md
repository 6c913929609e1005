# B900: a write that was given up undid a later one, if a node met both in one turn

- **Found by** outside testing with a recorded load. 0.4.0 has it too.
- **Showed** with no fault. A client closed a pipeline of `SET key old`, and had `SET key new` acknowledged on a busy connection to the same node. About one key in fifteen ended as `old`.
- **Cause.** A node knew only the hang-ups that had come when its turn began, but read sockets later in the turn. Only gateways asked the kernel (S23).
- **Fix.** S23 holds on every route: see [the order of events](../giving-up-by-order.md), which has the costs.
- **The same mistake elsewhere.** A forwarded write named a reading of the owner's clock that could be later than its client's hang-up. And a wait for events that a stop had interrupted began a turn with none.
- **Tests.** `write_in_the_same_turn_lands_late`, and the model's flaws `TrustsTheTurn` and `UsesFreshReading`. The simulator's turns take no time, so it cannot show this.
