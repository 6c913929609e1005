# B454: a paused `import --follow` woke, and overwrote applications' writes

**Found by** independent testing of the operator's tools.

**How it showed.** An import was frozen for 65 s while another cut over. It then undid all of 5,000 writes.

**Cause.** [B357](B357-a-replaced-export-overwrites.md)'s fix had given only exports a permit (S86).

**Fix.** An import that follows has one too. It ends for good after a minute without a word from some node of the source.

**Tests.** `an_import_that_has_not_heard_its_source_for_a_minute_may_write_no_more`, and the slow script `paused_import_overwrites`.

**Cost.** An import that is paused for a minute must be started again.
