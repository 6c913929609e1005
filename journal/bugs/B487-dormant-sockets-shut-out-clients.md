# B487: one thread's closed connections shut clients out of the others

- **Found by** outside testing of an attempt at the rest of B219.
- **Showed as** `max number of clients reached`, 8 s after `CLIENT KILL` had ended 721 idle clients.
- **Cause.** Their sockets were kept until a new connection needed the place. But descriptors are counted for the process, and a thread could free only its own.
- **Fix.** The attempt was undone. A second one must let any thread free them.
- **Test.** None was added.
