# B453: no compute node started after two members that had once moved were replaced

**Found by** independent testing of the operator's tools. [B190](B190-a-clone-displaces-its-original.md)'s fix caused it. No release had it.

**How it showed.** Compute nodes waited with `--pool is from before memory nodes 0, 1 moved`, though it had been corrected after the moves.

**Cause.** An entry's flag for a move outlived its disk, and C26 did not let a replaced disk account for a silent address (C41).

**Fix.** A replacement clears the flag. A member without it accounts for its former addresses there too.

**Test.** The guard `replaced_after_moves_bars_start`.

**Cost.** None.
