# Making sure that a forwarded write cannot land late

A node gives up on a channel with writes unanswered. They may be in the network, in the other node's socket, lanes, mailboxes or store. Closing the client's connection
hid that only while the client did not come back.

| Option | Why not, or what it costs |
|---|---|
| Reset the socket | A proxy or a frozen node still holds the bytes. |
| An id for each write in the log, so that an heir can tell | It would also make the outcome known, but changes the stored format and every append. [Added later](repeating-forwarded-writes.md), beside the fence. |
| Refuse the slot until the old channel answers | It may never. |
| A new channel ends the old one | Not enough: the partition can leave and come back with no new channel opened. |
| Each order names the partition's epoch | A round trip more for every pair of worker and partition. |
| **A new channel ends the old, and an order says how many arrivals its sender has heard of** | Built (`owner/src/fence.rs`). The first write after an arrival may be sent back. |

These were weighed on paper. The permit is looked at when the store executes the write, because two channels of one worker can reach different threads.

Any later request that succeeds is therefore its own fence, and the slot need not be refused. The `UNKNOWN` still waits for a read of the key in the write's session, so that it holds for the client's other
connections too. If that read does not succeed within 4.6 s of the request, the error says that the write may yet land, and the connection may not list or flush: a listing does not wait for
writes that are staged.

The peer protocol went from version 2 to 3. No stored format changed.
