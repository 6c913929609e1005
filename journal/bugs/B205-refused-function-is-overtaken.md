# B205: a refused function is overtaken

- **Found by** outside testing of gateways.
- **Symptom.** While the catalog was out of reach, `FCALL` got `TRYAGAIN` and the `SET` behind it ran. A watched `EXEC` with one got `TRYAGAIN`, and lost its watch.
- **Cause.** The catalog's error was passed on as any other reply, so it barred nothing.
- **Fix.** Both are refused as the work that they would have been (S55). Refused changes of functions and settings had the same hole, and now bar every slot, as a flush does.
- **Test.** `gateway::refusals::no_command_that_is_refused_changes_anything_or_is_passed` tries each keyed command of the table.
- **Cost.** A refused `FUNCTION LOAD` or `CONFIG SET` costs a direct client its connection.
