# Several members on one machine

A memory node serves on one thread, and nine large machines would each need several times the frames that one core answers.

| Option | Verdict |
|---|---|
| Several threads over one array | A verb must be atomic and a connection's mutations ordered, so they would share locks and one journal. |
| Members that name their siblings in their greeting | One address would do for a machine, but the protocol changes, and a dead machine names nobody. |
| **Independent members in one process, named by a range of ports or by their host** | Chosen. Hosts already kept copies apart, so no rule changed. |

A machine is still drained and declared lost a member at a time, since each change may move only one seat of a partition. The command does that, and checks a drain's room for all of them first.
Its members now [share each worker's connections](sharing-links.md).
