# `import --follow` missed a `BITFIELD` that only lengthened a string

- **Found by** trying 71 kinds of change on a followed source.
- **Cause.** Valkey reports no change if every operation of a `BITFIELD` fails by overflow, though it has padded the string. `PFDEBUG` is alike.
- **Fix.** If the source has run either since the last whole copy, the cut-over copies all keys again. It cannot tell which keys they named.
- **Costs.** For a source that uses `BITFIELD`, the writers stay stopped for a whole copy.
- **Test.** `data::follow::a_change_that_the_source_does_not_report_is_copied_at_the_cut_over`, which fails on 0.3.0.
