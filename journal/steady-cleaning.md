# Cleaning at a steady rate

## The problem

Twelve nodes took about 250,000 uniform `SET`s a second, half of Valkey's rate, and [the limit was not known](cycles-at-once.md). Owners wrote 2.3 bytes for each byte of a record.

`experiments/cleaner-timers.patch` times each stage of a cycle, and reads its settings from a file, so that one cluster can try several. Unless stated, figures are from three compute and four memory nodes on three cores of a busy machine,
with 500,000 keys of 1 KB in a pool of 1.5 times that, in spells of 2 to 4 s. **Cost** is bytes written for each byte of a record.

## The roofline

Records are 68% of the pool. Greedy cleaning of uniform writes would cost 1.8 if all the rest were garbage, and each 1% that is not adds about 0.08.

| What else takes room | Share |
|---|---|
| Free | 3 to 6% |
| Garbage that no checkpoint has judged yet | 2.2% |
| The reserve | 1.8% |
| Open segments and the index | 1.1% |

Rewriting the index adds 0.1, and a shorter interval would add as much there as it saved above. So only the free share could give way.

## The fleet's limit is the disk

We guessed that puts waited for room. On the quiet machine they did not: 3 to 6% was free, nodes were almost never tight, two cycles ran at once, and sixteen changed nothing.
Its disk was 99% busy, with 22,000 writes a second of 55 KB on average. By arithmetic half of those are survivors' segments of 64 KiB.

| Option | Result |
|---|---|
| Segments of 128 KiB in the same partitions | Cost 2.64 against 2.34, and 3.97 at 256 KiB. About five segments of each partition are reserved or part empty. |
| Survivors in neighbouring segments | On paper. Logs take single segments, and neighbours belong to different partitions, so runs would break up and never form again. |
| **Half as many partitions, and so segments of 128 KiB** | Cost 2.24 against 2.29. On twelve nodes, 182,000 against 112,000, in one run each on a host with a slow and unsteady disk. |
| A quarter as many, with 256 KiB | 202,000 there, but five partitions a node cannot be balanced: one node was 46% busy and another 97%. |

So `init` now gives a partition 20 MB or more, once the pool has 128 of them.

## A flood ran the pool dry

The guess was right where the pool is far away. With `--delay 12ms` and 9,000 puts outstanding, under 1.5% was free, and one node's appends took 50 ms while another's took 6.
A put takes one commit, and a cycle took ten: four for reading survivors in pieces, and three for claims.

| | Thousand puts a second | Cost |
|---|---|---|
| Before | 21, 31, 42, 41 | 2.3 to 2.7 |
| One round of reads and one of claims, up to nine cycles, and less kept free (four nodes; 33 to 66 before) | 7, 19, 26, 36 | 2.5 to 3.8 |
| That, with a worker's own claims and frees counted at once, and as much free as before | 64, 85, 84 | 2.4 to 2.8 |
| That, with the bar below | 92, 124, 127, 131 | 2.4 to 2.9 |
| **That, with four cycles of up to 14 segments** | 108, 105 | 2.19 |

**More cycles alone made it far worse.** The estimate trailed by more than all the free room, and puts had 128 segments of credit saved up. Then cycles queued for the reserve, for up to 500 ms each.
Now the estimate is corrected by what the worker knows, credit is not saved, and puts get only half of what is gained, so that a tight node recovers.

Four cycles were kept. Late ones are larger, which costs less than running more. With links of 800 Mbit they took 80,000 to 82,000, nine took 75,000 to 79,000, and the old code 75,000 to 83,000.

## The free share swung between 0.3% and 7%

Keeping less free had [failed before](04-space-and-cleaning.md#uniform-overwrites-cost-more-than-2-bytes-a-byte), and failed again: some node was starved a third of the time. A trace showed why.
The bar moves by a tenth for each 1% of free space, and a hundredth of the bar is worth 1.5% of free space, so the loop had a gain of about 16. Cycles cleaned all or nothing, and evenly written partitions did so in step.

Now each victim is judged by the headroom that would follow if every partition did as this one does, and intervals vary by a fifth.

| | Free | Starved, of the time | Cost |
|---|---|---|---|
| Before | 3.5 to 5.4% | 0 | 2.18 to 2.26 |
| Half the band, alone | 3% | 15 to 55% | 2.09 to 2.21 |
| **Half the band, and that bar** | 3.7% | 0 | 2.06 to 2.19 |
| A third of the band, and that bar | 3% | 0, but 4% of claims lost a race | 2.04 |

That is after a lap of the pool. In the first seven seconds of overwrites, twelve nodes sent 5,450 bytes for each put both before and after all these changes, and took 184,000 and 196,000 a second, in one run each with the disk at its limit.

With the estimate corrected, half as many headers are read. Ignoring age cost 2.25 against 2.19 on uniform keys and 2.08 against 1.94 on Zipf. Weighing it more, or changing the interval by half, gained nothing.

## Slow cycles lost their room to puts

Forty compute nodes on three cores got `OOM` in a pool that was 53% live. We had guessed that they were merely slower than the 0.9 s after which a pool is called full. A trace of each wait and cycle showed a collapse instead.

Puts were rationed only while cleaning had gained within 0.3 s. Once cycles took longer than that, puts took every free segment, which made cycles slower still.
Then 160 cycles competed for the reserve. Each held a few segments, failed to get the rest, and freed them: 670 of 960 slow or failed cycles ended so.

| | Loading | Then, a second | Longest wait | Cycles that found no room |
|---|---|---|---|---|
| Before, twice | `OOM` | | | 670, 914 |
| Puts stay rationed while a cycle has victims | 11 s | 23,000 | 4.6 s | 1,391 |
| **That, and a worker whose cycle finds no room goes back to one at a time** | 11 s | 31,000 | 1.5 s | 499 |
| That, and rich victims count on their second try too, twice | 9 and 7 s | 31,000, 47,000 | 1.4 s | 965, 301 |
| Only the last two changes | `OOM` | | | 353 |
| One cycle whenever a node is starved, twice | 7 and 6 s | 53,000, 32,000 | 1.1 and 2.4 s | 225, 276 |

The last cost six nodes a quarter of their rate, and the fourth was within the noise.

### Waits of up to a second under heavy writes

These follow the disks. Six nodes had 8,192 puts outstanding, with a delay added to each sync. One run each:

| Added to a sync | Before: a second, longest | After |
|---|---|---|
| 0.5 ms | 202,000, 205 ms | 211,000, 144 ms |
| 80 ms, for 0.6 s in every 2 | 137,000, 851 ms | 139,000, 716 ms |
| 40 ms | 14,000, 1,179 ms | 15,000, 958 ms |

None waited for a checkpoint. The longest waited for a segment, and before the change their nodes were starved as above. What is left is the length of the chain:
in a tight pool a put may wait for a cycle's claims, segments and root, for the two steps of a free, and for its own claim and append. That is seven commits, each of which may queue behind another.
