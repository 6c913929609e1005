# B69: a script that held under 5 MiB was refused for needing over 32

- **Found by** running ordinary scripts against Valkey and Tenure: joining 4,000 rows with `s = s .. row` failed 30 times of 30.
- **Cause.** The limit counted garbage. Lua 5.1 takes one small step of collection for each allocation, however large, and cannot collect when an allocation fails.
- **Fix.** The limit is on what is left after a whole collection. One runs at the next pause once the heap has doubled, from 8 MiB on, and at least every 4 MiB near the limit.
  The allocator itself refuses only at 72 MiB, which leaves room for one step on top of a full heap.
- **Wrong guess.** One collection is not enough: it frees only half of the buffer in which Lua joins strings, so 10 MB and their double were still refused. It is repeated while it helps.
- **Costs.** A script may briefly hold 72 MiB, which counts towards its budget of 144.
- **Test.** `serving::scripts::a_script_is_refused_for_what_it_keeps_and_not_for_its_garbage`.
