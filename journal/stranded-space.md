# Space that crashes strand

A segment is freed by a CAS that condemns it, and then one write (S9). A crash between the two strands it until its memory node
restarts. The target is under 1% of a 3 GB pool after 1,000 kills, which `crates/audit/examples/stranded.rs` measures.

We expect a kill to strand the worker's rate of frees times the time of one commit. One run each, on a busy machine with a shared
disk, so the figures also follow the neighbours:

| Build | Stranded |
|---|---|
| aa49bb8, on another day | 0.54% |
| Release 0.1.0 | 2.27% |
| ac2081e and 705425c | 1.18% and 1.45% |
| 705425c with 4 frees in flight, not 64 (`experiments/fewer-frees.patch`) | 2.63% |
| 705425c with no gap between commits (`experiments/unspaced-commits.patch`) | 1.98% |

On an otherwise idle machine, bb2e2e1 stranded 0.98%. An earlier run there, of 705425c while the host withheld much CPU time, failed;
its message and figure were lost, so we do not know whether that was for the 1%.

Halving the default segment had helped ([3.6% before](outside-check.md#results)). The lower cap did not: it spreads a burst of frees
over more commits, and each still spends one commit condemned.

Not built: a condemned header could name its connection. A memory node already lets a new connection replace an old one, after which
the old one applies nothing. An heir could do that to a dead worker's connection and finish its frees at once. That changes the
header's format and S9's proof.
