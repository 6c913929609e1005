# B460: in a leave or a kill, a pipelined `GET` or `DEL` passed the script ahead of it

- **Found by** an outside check of clients' records.
- **Showed as** a `DEL` that found nothing, though the script before it said that it had stored the key, which was not in its `KEYS`.
- **Cause.** Once a script was in a batch, its connection's later requests waited only if they named a key that it had used. The script was then undone, and took another branch at the next owner.
- **Fix.** S124: all of that connection's later requests for the slot share the batch's fate.
- **Test.** The drill `undeclared-keys`, and its sabotage S124.
- **Cost.** None to a client, whose replies come in order anyway.
