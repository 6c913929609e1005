# B1115: a promotion from 150 ms away never takes over

- **Status.** Fixed. 0.5.0 has it too.
- **Found by** an attempt to break the fixes of the standby.
- **Shows as** a `--promote` that loses every turn to the running process.
- **Cause.** A term begins only if the state is unchanged over several round trips, and the writer changes it several times a second.
- **Fix.** A promotion or overwrite that has lost a turn writes a key that lives for 15 s. Processes that only follow stand aside while it exists. No right answer rests on it.
- **Cost.** One more read for each beat.
- **Test.** The script `distant_promotion_never_ends`.
