# B640: an owner's death during a bridge leaves a gap in the archive

It came with bridges (a858e1ad), so no release has it. No answer was wrong.

- **Found by** the load `rewinds`, beside memory nodes that stuttered. Two archivers ran, yet rewinds to 3 of 40 seconds were refused. Without bridges, none of 20 was.
- **Cause.** An heir appends all of an open bridge as one batch. Some of that may have been answered before its stamp's second, so the heir blanked the stamp (H2).
- **Script.** `bridge_leaves_a_gap` stops a member just before a second begins, and kills the owner 25 ms into it. It lost 4 of 35 seconds in both runs, and none without the stop or without bridges.
- **Fix.** A batch with a stamp joins no open bridge, so the heir can keep its time. The script then covered 35 of 35 seconds, and the load 40 of 40.
