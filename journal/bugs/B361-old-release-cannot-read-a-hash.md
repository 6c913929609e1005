# B361: 65813d0e could not read some new hashes

- **Found by** independent testing of the work after 65813d0e.
- **Cause.** A first fix of B200 made a hash's head longer, at the same level.
- **Fix.** [B200](B200-new-field-inherits-deadline.md)'s fix needs no new bytes, and the first was withdrawn. The finder's script passes.
