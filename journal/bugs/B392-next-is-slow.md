# B392: Lua's `next`, `pairs` and `rawget` became 2 to 6 times slower

- **Found by** an independent attempt to break B240's fix. No release had it.
- **Showed as** a loop over `next` that ran out of time.
- **Cause.** That fix wrapped them in Lua.
- **Fix.** A C function calls Lua's own directly, unless the table has a metatable.
- **Test.** `next_pairs_and_rawget_take_no_more_instructions_than_other_functions`, which counts instructions and not time.
- **Cost.** None known.
