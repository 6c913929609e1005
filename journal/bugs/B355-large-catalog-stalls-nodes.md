# B355: with 128 large libraries, each change stalled every node that calls functions

- **Found by** outside testing of client libraries.
- **Showed as** a `PING` that waited 90 ms, and living nodes that lost their partitions.
- **Cause.** Each front hashed and indexed every library anew, in one turn.
- **Fix.** A front keeps the libraries that have not changed, and yields after each of the others. Each has its own index.
- **Tests.** `only_a_library_that_has_changed_is_taken_in_anew`.
- **Cost.** A call looks for its function in up to 128 tables.
