# A torn batch could return after a second power cut

Found by reading, and then shown by a test. No run had met it.

A power cut keeps a batch's header and loses some of its body, so the next start drops it. That boot's first batch goes to the same place. If a second cut loses the new header, and keeps sectors
that happen to hold what the old batch lacked, the old batch is whole again. Its mutations then apply after readers have seen that they did not. Equal sectors are less rare than they sound: clients send lost mutations again, and
zeros match zeros.

A start now erases the header of a batch that it drops, and syncs that before it serves. A boot's id in each header would do too, but changes the format.
