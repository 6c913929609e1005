# B605: a report with far slots could overflow its cell

- **Found by** reading, when the zone was added to reports. 513b6629 has it too. It has not been seen on a running node.
- **Cause.** A report that is too long drops its lists, and then some fields. The far slots (C25) take up to 19 bytes, and were not among them.
  So a worker with `--zone`, an advertised address of about 90 bytes or more, and several nodes that it missed would have panicked.
- **Fix.** They are dropped too, with the bytes of a move.
- **Test.** `the_largest_report_is_cut_to_fit`, whose report had no far slots.
