# Each caller's share of an owner's replies

One gateway's unwritten replies filled the outlet of its node, and every reply of over 1 KiB waited 15 s ([B271](bugs/B271-slow-gateway-starves-others.md)).
Only the last of these options was built and measured.

| Option | Why not |
|---|---|
| Stop reading a caller's orders while its replies are unwritten | Its reads may all be in the store before the first reply is made. Its pulses and words would stop too. |
| Admit reads by an estimate of their replies, as a front does | A few reads that wait for one slow key would stop the whole channel. |
| Give the reads back to their front | Fronts count that as an outage, and refuse after 3 s. |
| Let the read wait in its key's line | The slow caller would hold that key against all others. |
| Let the read wait outside its lines | Chosen. The other client waited 0.15 s. |

Fixed shares would let a few slow callers fill the outlet again. So a caller may hold as much as all callers leave free.

A write never stands aside, since S22 relies on its place. It goes ahead of its caller's reads instead.
