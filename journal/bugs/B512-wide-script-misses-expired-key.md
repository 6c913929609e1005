# B512: a wide script missed a key that expired while it ran

- **Found by** an outside check of what [B462](B462-keys-expire-in-mid-script.md) had left.
- **Showed as** 1 and 0 from two `DEL`s of keys with one deadline, in a script that had used 1,100 other keys. Another client had read the second key meanwhile.
- **Cause.** From 1,024 keys on, a script passes over absent keys that it only deletes (S99), and keeps nothing of them. S125 looks only at the keys that it has kept.
- **Fix.** A key that has been changed by a later time is not passed over. It gets a line, so S125 runs the script again. That is looked at after the key has been found absent, since the change may come while the pool is read.
- **Test.** `script_times::and_for_one_that_has_so_many_keys_that_it_passes_over_absent_ones`.
