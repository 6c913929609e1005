# B398: an import could cut a list that grew

- **Found by** an independent attempt to break B293's fix. No release had it.
- **Showed as** lists of 8,192 elements that lost their last, with exit 0.
- **Cause.** The length was read before the `WATCH`.
- **Fix.** It is compared with the one that `EXEC` returns.
- **Test.** `a_list_that_grows_just_before_it_is_watched_is_imported_whole`.
- **Cost.** None.
