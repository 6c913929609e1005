# B293: import could never copy a collection that takes over 6 s to read

- **Found by** outside testing of the tools.
- **Showed as** a source blocked for 70 s by five runs of one `ZRANGE`, and then exit 1.
- **Cause.** One command read each collection, and its reply had the time-out that is meant for Tenure's nodes.
- **Fix.** Collections of over 4,096 members are read in ranges, and a `WATCH` shows that those are of one instant. A reply may take a minute.
- **Tests.** `large_collections_are_read_in_ranges_unless_they_change_meanwhile`, and `an_import_waits_for_a_read_that_takes_long`.
- **Cost.** One more round trip for each batch of collections. A frozen source is given up after two minutes, not one. A stream is still read by one command. So is a collection that changed during its ranges, since a busy one would otherwise never be copied.
