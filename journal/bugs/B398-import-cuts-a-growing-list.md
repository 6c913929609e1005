# B398: an import could cut a list that grew

- **Found by** an independent attempt to break B293's fix. No release had it.
- **Showed as** lists of 8,192 elements that lost their last, with exit 0.
- **Cause.** The length was read before the `WATCH`.
- **Fix.** It is compared with the one that `EXEC` returns.
- **Test.** `tests/known-bugs/run BINARY B398`, which CI does not run yet.
- **Cost.** None.
