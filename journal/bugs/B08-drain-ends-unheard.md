# B8: a drain ended before workers had heard of it

**Found by** running the operator's tools on real processes: draining an empty node, and writing at once.

**How it showed.** Acknowledged writes had a copy on the node that had been removed.

**Cause.** `repair` ended at the first survey that found nothing there, and workers read the notice twice a second.

**Fix.** The hash of boots in a root's check is seeded with the departures that its owner knows. So a partition is unchecked until its owner has heard
of each drain, loss and replacement. `repair` waits for that before it removes a node, and again afterwards, when owners have closed their links to it.
The seed is zero where nothing has departed, so no format changes.

**Cost.** A drain takes about a second longer, and needs compute nodes even for an empty node. Each departure writes every root once or twice.

**Elsewhere.** `--lost` on a node that still ran had the same window, and the same rule closes it.

**A second case.** A worker that owned nothing, and could read no keeper throughout the drain, later took a partition and wrote to the drained node over a link that it had kept. The drill `deaf-heir`
showed it: with that node stopped and one more lost, an acknowledged write could not be read. A hash says only that two owners differ, not which is behind. So the root now also counts the departures that its
owner knew, and an heir or receiver that knows fewer reads the directories first (C18). That costs nothing otherwise. Reading the directory at every takeover would have added a round trip to each.

**Test.** The drill `unheard-drain`, with the sabotage `C13.unheard`, and `deaf-heir`, with `C18`.

**Wrong guess.** Revoking every lease. Appends do not depend on one.
The first two versions of `deaf-heir` passed without the fix: its worker heard the news from another member, or took the drained node for a slow one.
