# A script's reply waits for its messages

**Problem.** A script is saved at its keys' owner, and its messages are then posted at their channels' owners. If one of those is out of reach, the script has popped its job,
and its reply has no place for the message's error. B439 and B455 showed that each answer so far lost something without saying so.

| Option | What is lost | Verdict |
|---|---|---|
| An error after 3 s | The reply, each time the worker tries | B439 |
| Answer after 3 s, and owe the message | The message, if the front dies. The reply, beyond 32 MiB | B455 |
| Ask the channel's owner before each script is saved | The same, in a narrower window, for a round trip on every script | Not built |
| Post a script's messages at its own partition | Nothing, but any node's death would disconnect every subscriber | Not built |
| **Wait** | One reply for each client that times out. It knows that the outcome is unknown | Chosen |

**A wrong guess.** Waiting was rejected at first, "since the client's time-out would lose the reply". That is so, but a time-out is no false answer, and every client must already allow for one.
The real danger is the worker that times out, connects again and pops the next job. So once a script is overdue, its front refuses the slot's scripts before they run (S142).

**When a script is overdue.** It is when its lane would refuse a `PUBLISH`, and not after a time of its own. A script with many messages, or one behind slow subscribers, takes seconds with no fault, and must bar nobody.

**Memory.** Each slot could have overdue scripts, and those without keys have no slot to bar. Counted among the requests in flight, they would stop healthy keys. So they have a count of their own, and at 16 MiB all scripts that may write are refused.

**When a message's outcome cannot be learnt,** because its receipt has gone, the connection is closed. The same follows if its owner gives an error that no wait will end. Trying that again for ever would close the lane on everybody else.

**Transactions are as they were.** A queued `PUBLISH` has its own place in the reply, so its error replaces nothing.

**Cost.** While a channel is out of reach, scripts in flight wait beyond 5 s, and their slots' scripts stop at that front. An owed message let them go on.
