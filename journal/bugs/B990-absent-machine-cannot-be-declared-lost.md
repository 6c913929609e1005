# B990: a machine of several members that stayed away could not be declared lost

- **Status.** Fixed, by C85. It is what the fix of B642 left.
- **Found by** outside testing of the storage core.
- **Showed as** every key stopped after a power cut from which one machine did not return. `repair --lost` named `accept-loss`, which named `repair`.
- **Cause.** Each member was judged while its sibling was only down, so that the seats could not be read. And after restarts, the members could not agree on any loss but a decider's.
- **Fix.** A member may go if every key can do without all that take no write, as under the standing order. The command gives up deciders first. `accept-loss` names `repair` with the flags that it needs.
- **Tests.** The drill `absent-zone`, which catches the sabotage `C85`, and the script `gone_machine_cannot_be_declared_lost`.
