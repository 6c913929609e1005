Status: open. No fix has been built.

# B70 (K15): with one memory node down, restarting a second stops keys

- **Found by** killing one of three memory nodes and restarting another, on real processes.
- **Cause.** A restarted seat is trusted again only while both others are held (C4), since its disk may be an old one.
- **Why the suggested fixes are unsafe.** Let A be down, B restarted and C untouched. An heir may have taken A and B without reaching C, and B may have gone back to a snapshot from just before.
  The old owner then sees on B every mutation that it ever saw there, so comparing counts proves nothing. Nor can B prove that its boot continues the last: a snapshot of a disk is what a crash would have left.
- **What might work.** While A is down, the owner writes a root to B and C that suspends A, after which every takeover must touch both. An owner that still holds C then knows that it has no heir, and can trust B again.
  That changes the root's format and C3, needs the model check, and makes A and B insufficient until the suspension is lifted.
- **Test.** `tests/known-bugs/run BINARY B70` (`restart_while_one_is_down`).
