# B240: Lua differed from Valkey's in seven ways

- **Found by** outside testing of what the code assumes of Valkey.
- **Showed as** an error for JSON keyed by a time, empty libraries under `rawget` and `pairs`, other seeded draws, a nil and a string that `bit` mishandled, and a script that ended for an error's text.
- **Causes and fixes.** Keys from 2^31 make an object. `rawget`, `next` and `pairs` look through read-only views. The generator is `lrand48`. `bit` checks every operand. The allocator, not the error's text, says whether memory ran out.
- **Test.** The last two groups of `scripts.txt`, which `tenure-conformance` compares with Valkey.
- **Cost.** `rawget`, `next` and `pairs` look for a metatable first. A first fix wrapped them in Lua: see [B392](B392-next-is-slow.md).
- **Left.** `pairs` and `cjson.encode` can order long string keys otherwise than Valkey does, whose Lua has another hash.
