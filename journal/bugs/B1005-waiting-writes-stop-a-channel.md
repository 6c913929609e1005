# B1005: writes that wait behind one slow script stop all of a gateway's requests to that node

- **Status.** Open. 0.4.0 has it too. No answer is wrong, and no data is lost.
- **Found by** outside testing of the core.
- **Shows as** a wait of 7 to 8 s for a `GET` of one byte in another partition, with no fault. A script takes 8 to 9 s, since it reads 3,000 cold keys from a pool that is 2 ms away. Meanwhile 100 clients of a gateway each store 100 KB in its slot.
  Those writes wait, which is a known limit. But so does everything else that the gateway sends to that node, until the script ends. The script may come through another gateway.
  By the code, eight values of 4 MB do the same. So does any other gateway's or node's channel, once it carries one order of that size. A script that deletes a backlog can take a minute.
- **Promise.** docs/commands.md: "A long command does not block its node. Only requests for its own keys wait for it, and other large requests if memory is short". docs/promises.md: a client "starves no other".
- **Cause.** An order keeps its room while it waits in the store. Orders of 8 to 256 KiB have 8 MiB in all. `make_room` (crates/owner/src/intake.rs) then waits for room before it reads the next such order, and the channel is read in order.
  So short orders, words and acknowledgements behind it are not read either. `keep_reassuring` stops the gateway from giving the channel up. B111 mended the same for long answers, with a window.
- **Script.** `waiting_writes_stop_a_channel.py`. It showed in 3 runs of 3, and in 1 of 1 each with `--other` and on 0.4.0. The control, with values of 100 bytes, passed 2 of 2.
- **Suggested fix.** Give orders a window too: the front keeps back an order for which its owner has no room, with the rest of that session's slot, and lets others pass.
  Also limit the room that one slot's waiting orders may take.
