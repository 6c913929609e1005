# B946: when one zone is cut off, a gateway that reaches all three serves no key

**Fixed.** Found by outside testing with a recorded load. No answer was wrong.

**How it showed.** The larger side served every key within 0.8 s. One to three gateways of six answered `TRYAGAIN` for all keys until the split healed.

**Cause.** One keeper is enough for an election, so the lone zone elected a planner of a later term, whose plan had all other nodes dead. A gateway whose requests waited moved to the latest plan (S74), and never left it.

**The fix (S315).** A bulletin says whether its node's beats have gone unanswered on most keepers. A gateway ranks nodes by that first. While its own node says so, it asks the nodes that this plan calls dead at once, and not after 2 s.

| Option | Verdict |
|---|---|
| Such a node refuses followers, which would help older gateways too | Not built. With two keepers dead, a larger pool still serves most keys, and gateways would have nobody to follow |
| Prefer the plan with more live owners | Not built. A plan that is merely old has the most |
| Elections need most keepers | Not built. One keeper could then no longer replace a planner |

**When the split heals,** the later term wins, though it is the lesser side's. That is harmless: a worker keeps what the seats give it whatever the plan says, and the planner then reads those seats. The drill and the script both go on through the healing.

**Cost.** One byte after each bulletin, which earlier releases ignore. A gateway or node of 0.5.0 behaves as before.

**What is left.** A gateway follows one side. Where a pool without zones is split so that each side serves some keys, those of the side with fewer keepers wait.

**Tests.** The drill `gateways-search`, with the sabotage S315, and the script `gateway_follows_the_minority`.
