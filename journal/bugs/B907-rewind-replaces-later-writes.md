# B907: beside a frozen node, a rewind replaces writes that came seconds after its start

- **Status.** Fixed by H34.
- **Found by** outside testing of the archive, at 0.5.0.
- **Shows as** 20 of 20 writes replaced, 3 s after the start, with exit 0.
- **Cause.** One reading of the logs served to complete the archive and to watch for clients. All that it found before it first reached a log's end counted as old, however long that took.
- **Fix.** There are two readings. The watch begins at marks that are taken before the archive is opened. Where a mark comes late, the batches' seconds decide, and a key whose last change has no known second is left and named.
- **Cost.** Beside a frozen node, a write of the second before the start can be left and named too. So can every key of that node's partitions that has a gap or no time. Running it again mends that.
- **What remains.** A command cannot know what happened before it could ask. That is a few round trips, and half a second more if a node is slow.
- **Test.** The guard `rewind_overwrites_later_writes`. [The design](../rewinds-that-know.md) has the options.
