# B423: A client that waits for two keys passes an earlier one (open)

- **Found by** outside testing of the fix for B288. 65813d0e has it too.
- **Cause:** It is woken for one key, and its try takes from the other, whose first waiter is trying too.
- **Open.** No fix has been tried. A try could name only the keys that it was woken for.
- **Test.** `tests/known-bugs/run BINARY B423` is expected to fail.
