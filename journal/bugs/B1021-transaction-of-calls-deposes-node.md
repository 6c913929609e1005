# B1021: one transaction of many `FCALL`s gets its node taken over

- **Status.** Open. 0.4.0 has it too.
- **Found by** outside testing of the clients.
- **Shows as** a takeover of all a healthy node's partitions, with the cause `Silent`, and `TRYAGAIN the request waited so long that its client may have given up` for the `EXEC`. It took 128 libraries and 40,000 calls or more, which is within every limit. With 131,000 calls the thread answered no `PING` for 0.7 s. A client that sends it again, as the error says, would cause the next. With as many libraries, a single `FCALL` of an unknown name of 15 MiB causes one too.
- **Promise.** docs/internals/architecture.md, S92: "No request makes a turn long, since heartbeats wait for its end." docs/commands.md: "A long command does not block its node."
- **Cause.** `transaction::exec` makes all its steps in one turn. For each call, `Functions::home_of` hashes the name once for every library before its own. With no libraries, 131,000 different `EVAL`s held the thread for 0.47 s in that function, though that caused no takeover.
- **Script.** `transaction_of_calls_deposes_node`, and with `--long`.
- **Suggested fix.** Keep one map from a function's name to its library. Park the `EXEC`, and make its steps in time slices, as a long check of rights does.
