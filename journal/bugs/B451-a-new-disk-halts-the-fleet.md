# B451: a new disk on a machine that had once moved halted every compute node

**Found by** independent testing of the operator's tools. [B190](B190-a-clone-displaces-its-original.md)'s fix caused it. No release had it.

**How it showed.** Two nodes were moved by the manual, and later came back empty. Every compute node logged `this pool runs twice`, though nothing had been copied.

**Cause.** What a worker had seen of a disk before its move was kept by member, and compared with the member's next disk.

**Fix (D9).** All that is known of a disk's moves ends with that disk. [B450](B450-two-old-copies-halt-the-fleet.md) and [B453](B453-replaced-after-moves.md) are of the same kind.

**Test.** The guard `new_disk_after_move_halts_fleet --drain`.

**Cost.** None.
