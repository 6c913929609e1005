# Who reads both copies, and when

`repair` must not exit 0 until both copies of every live record have been found sound. None of the other options was built.

| Option | Verdict |
|---|---|
| Owners read, when `repair` asks | Chosen. The work spreads over the fleet, and an owner knows exactly what is live and saved. |
| The tool reads, and mends in place by CAS | The whole pool passes through one machine, an old disk has no segment to mend, and an heir needs to read anyway. |
| Owners read a node's copies after each restart | Every rolling restart would read the pool before each next step, and damage needs no restart. |
| Keep the bad segments in the root | A seat has no room for a list. |

A reading does not hold up cycles, as the check of ends does: a large partition would stop its puts. It works from one checkpoint, and drops findings whose segments have been freed since.

Each run raises a number in the notice, and a root keeps the low 12 bits of the last that it has carried out. The run skips numbers that any root has already, and accepts a rival's later one.
Those bits, and the count of copies that share a host or zone, lie in unused parts of the root's count of bytes with one copy. A longer seat would have needed a new format, and 0.3.0 would
take such a seat for a damaged one during a rolling upgrade. As it is, 0.3.0's `status` only shows too many bytes with one copy.
