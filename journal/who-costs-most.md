# Who costs most

## The problem

One client behind a gateway read a hash of 60,000 fields four times a second, and others' `GET` p99 rose from 1.7 to 13.2 ms. The owner's slow log named only the victims, its statistics had no `HGETALL`,
and `status` ranked keys by their number of requests. Only the culprit's own gateway knew, of perhaps thousands.

Two things were missing. An owner did not know whose an order was. And nothing measured cost: a latency includes waiting, so it is as high for a victim as for the culprit.

## Whose an order is (S220)

| Option | Cost to every request | Outcome |
|---|---|---|
| Each order carries its client | About 40 bytes, on a `GET` of 45 | Dropped on paper |
| A front introduces each session once on each channel | A look-up at the front. An owner keeps a table of all the fleet's connections, and must hear of each close and each `AUTH`. | Dropped on paper |
| The tool asks every gateway | None | Nobody has a list of gateways, and an owner's slow log would stay blind |
| **The owner asks about the few orders that it logs or samples** | None | Chosen |

The question goes ahead of the order's answer on the same channel, so the front still has the order, and needs no table. The entry is made at once with the caller's own address, and filled in a round trip later.
That is also all that a front of protocol 5 ever gets, so an upgrade needs no special case.

Another node's orders are logged and sampled at their owner, but are not added to its command statistics. Their own node has counted them, and a sum over nodes would have them twice.

## What it costs (S221)

| Option | Outcome |
|---|---|
| Count every request by key, user and host | Several hash look-ups a request, and no bound on memory |
| Sample one in 32, as for hot keys | It finds one of four heavy requests a second every 8 s |
| Sample by weight, all the time, and keep a history | It needs two clock readings for every execution. The slow log already has the past. |
| **Sample by weight, only while somebody asks** | Chosen |

Only an execution can be timed by itself. Parsing, look-ups and sending are done for whole batches, so the rest of a node's busy time is shared out by requests and bytes.
The ratio, one request to 4 KiB, is an estimate, and was not fitted. That share is capped, or an idle node's heartbeats would be blamed on its only client.

**A wrong guess** was in the test. It expected the heavy key to stay with its first owner, but the planner moved the partition within two seconds, in three runs of five.

## Measured

With the heavy reader above beside 14,000 light requests a second, `tenure costs` took 5.6 s. It put that client's `HGETALL` first, with 41% of the time and 96% of the bytes.
Light keys of about 1% were out by a factor of two. Nodes and gateways of 513b6629 served beside new ones, in both directions, and 237,000 checked answers were right.

These are a compute node's instructions for each request, by callgrind on a development build, with 1,000 cached keys of 1 KB and pipelines of 64. Each is the median and range of three runs.

| | Direct `GET` | Gateway `GET` | Direct `SET` | Gateway `SET` |
|---|---|---|---|---|
| With the node's calls to count and weigh taken out | 5,452 (5,357-5,657) | 5,436 (5,413-5,698) | 22,720 (22,212-22,867) | 33,097 (32,668-36,405) |
| As shipped | 5,500 (5,480-5,793) | 5,728 (5,717-5,821) | 23,507 (22,113-23,655) | 33,387 (32,962-34,710) |
| While `TENURE.COSTS` watches | 5,437 (5,425-5,504) | 5,799 (5,752-5,853) | 23,421 (23,127-24,548) | 32,536 (31,755-33,343) |

**The aim of under 1% is not shown.** Runs differ by 3% or more, since upkeep goes by the clock. A direct request gains only a branch for its batch, and one for an execution, and its ranges overlap.
A gateway's `GET` costs about 5% more in this build, for the statistics that a direct one always had. No release build was counted.

## Not done

The pages of `SCAN` and `KEYS` are a front's own orders, so they have no user. Time in the pool, as for cleaning after a heavy writer, counts only through the node's busy time.
