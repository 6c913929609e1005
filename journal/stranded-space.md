# Space that crashes strand

A segment is freed by a CAS that condemns it, and then one write (S9). A crash between the two strands it until its memory node
restarts. The target is under 1% of a 3 GB pool after 1,000 kills, which `crates/audit/examples/stranded.rs` measures.

## The problem

A kill strands the worker's rate of frees times the time of one commit. So the figure followed the machine's other work: 0.54% at
aa49bb8, 0.98% at bb2e2e1 on an idle machine, and 1.2 to 2.5% on busy ones. One more idle run failed, and its message was lost.
Worse, nothing bounded it. With routine crashes and a memory node that never restarts, a pool would in the end fill with it.

## Options

One run each, on a busy machine with a shared disk. Only the two marked † ran side by side.

| Option | Stranded | Cost |
|---|---|---|
| Halve the default segment (kept) | From [3.6%](outside-check.md#results) to 0.54%, on different days | |
| Release 0.1.0 | 2.27% | |
| ac2081e and 705425c | 1.18% and 1.45% | |
| 705425c with 4 frees in flight, not 64 (`experiments/fewer-frees.patch`) | 2.63% | |
| 705425c with no gap between commits (`experiments/unspaced-commits.patch`) | 1.98% | |
| Release 0.2.0 † | 2.47% | |
| Always free by one CAS over the whole segment (`experiments/always-whole-frees.patch`) | None, by construction | See below |
| That CAS once 0.4% of a worker's samples are stranded † | 0.93% | None until then |
| **The same, but sooner while the sample is small (75ee765, and again at c184ba2)** | **0.50%, 0.56%** | None until then |

What the whole-segment CAS costs, saturated on 16 cores of a quiet machine, in three alternating runs:

| | S9's write | One CAS |
|---|---|---|
| 10% writes, million requests a second | 3.39, 3.36, 3.07 | 2.82, 2.89, 2.56 |
| Pool bytes a request | 655 | 976 |
| 50% writes | 1.13, 1.08, 1.07 | 1.06, 1.02, 1.05 |
| Pool bytes a request | 1,238 | 2,529 |

Always paying 16% to save 1% of the space is a bad trade. Paying it only where the space is being lost gives a bound that depends on
neither the number of crashes nor the disk's speed. At 400 million keys, 0.4% is some 18,000 segments, which by arithmetic takes
tens of thousands of crashes at the rates above.

Rejected without building: a condemned header could name its connection, and an heir could have the memory node close that connection
and then finish the free. That strands nothing and costs no traffic. But it changes S9 and the header's format, and makes safety rest
on a feature of our transport that is not one of the three verbs.

## Wrong guesses

- **A lower cap would strand less.** It spreads a burst of frees over more commits, and each still spends one commit condemned.
- **Every condemned header is stranded.** At full speed, live frees can be 0.1% of a small pool, by arithmetic. That is too near the
  threshold, so a worker looks again after 0.5 s. The old metric had counted them too.
- **A threshold of 0.4% stops at about 0.4%.** It stopped at 0.93%. Workers in a crash loop die young, with samples of 512 headers, and at
  0.7% three such samples in ten look fine.
- **A worker's samples show what it has stranded itself.** The `cut-frees` drill, in which one worker keeps losing its connection, ended at
  4.2%. A worker claims what it has just surveyed, so its own segments are always a lap behind it. It now counts them directly.
