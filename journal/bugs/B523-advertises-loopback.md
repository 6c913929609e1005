# B523: a compute node could advertise 127.0.0.1

- **Found by** outside testing of 513b6629.
- **Showed as** clients that were sent to loopback, by a node whose machine's own name came first in `--pool`.
- **Cause.** A wildcard took the route to the first member.
- **Fix.** Loopback counts only if every member leads there, or if one was written so. While another's name does not resolve, the node waits.
- **Test.** `loopback_is_advertised_only_if_no_member_can_be_elsewhere`.
