# B530: A short pause stopped a node's way to a partition for good

- **Found by** following two leads of [a recorded check](../recorded-check-of-9cc010f9.md).
- **Showed:** a node stood still for 0.4 to 1.5 s while its clients ran scripts that publish. From then on it answered `TRYAGAIN` for the channels' partitions, which other nodes served. Its later scripts were answered after 3 s, and their messages reached nobody. Scripts that count subscribers were refused, and its subscribers were disconnected every 3 s.
- **Cause:** after a pause, a front takes every older write for given up (S20), and a script's message is a write. The channel refused to send it, which closed its lane. The lane kept it, since it was owed (S118), and tried it first each time, with the same result.
- **Fix:** a saved script's message is never taken for given up. It can overwrite nothing.
- **Test:** the guard `paused_node_wedges_lane`. On 513b6629 it failed 2 runs of 4, with the slot refused and 65 and 76 messages missing. It passed 20 of 20 with the fix.
