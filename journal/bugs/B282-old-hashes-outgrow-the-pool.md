# B282: hashes of 9493c1a grew by up to half once they were changed

**Found by** outside testing of the upgrade.

**How it showed.** Overwriting one field of each hash took live bytes from 65% to 89%, and then to `OOM`.

**Cause.** The first change rebuilt a flat hash as a collection, which takes about 5 bytes more a field.

**Fix, test and cost** are those of [B281](B281-old-hashes-run-out-of-time.md).

**Left.** A hash that is made anew is a collection, and takes that room. The sizing rule now counts it.
