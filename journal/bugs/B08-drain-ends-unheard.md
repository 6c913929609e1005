# B8: a drain ended before workers had heard of it

**Found by** running the operator's tools on real processes: draining an empty node, and writing at once.

**How it showed.** Acknowledged writes had a copy on the node that had been removed.

**Cause.** `repair` ended at the first survey that found nothing there, and workers read the notice twice a second.

**Fix.** The hash of boots in a root's check is seeded with the departures that its owner knows. So a partition is unchecked until its owner has heard
of each drain, loss and replacement. `repair` waits for that before it removes a node, and again afterwards, when owners have closed their links to it.
The seed is zero where nothing has departed, so no format changes.

**Cost.** A drain takes about a second longer, and needs compute nodes even for an empty node. Each departure writes every root once or twice.

**Elsewhere.** `--lost` on a node that still ran had the same window, and the same rule closes it.

**Not covered.** A worker that owned nothing, and could read no keeper throughout the drain, might later take a partition and write there over a link that it had kept.

**Test.** The drill `unheard-drain`, with the sabotage `C13.unheard`.

**Wrong guess.** Revoking every lease. Appends do not depend on one.
