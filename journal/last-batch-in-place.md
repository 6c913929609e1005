# A last batch that may have one copy

An heir that reaches one copy of an open run must keep its last batch, which may have been acknowledged. It cannot know that the other copy has it.

| Way | Against it |
|---|---|
| Always append it again | It needs room and time, which a takeover may not have. |
| Reserve room for the largest batch | 72 MiB on every node, for each partition that fails at once. |
| Serve reads, and leave the run open | The next heir may reach only the other copy, and lose a value that has been read. |
| Always keep it in place | Until the other node returns, an unacknowledged write that has been read hangs on one disk. |
| **Append it again if that is quick, and else keep it in place** | Two paths. |

Completing the other copy needs no new rule. It gets the bytes that were on their way to it, so no place holds two different records (C6), and the CAS expects a marker
that is valid only in that use of the segment (S2).

Any owner could complete any short copy in this way. It does so only while the root says that a batch was kept, because after an old disk that would copy stored values with no operator asking.
