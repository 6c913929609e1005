# B291: A script that reads many similar strings takes quadratic time, and is refused

- **Found by** outside testing of 65813d0e.
- **Showed as** a script's `LRANGE` of 70,000 jobs running for over a second.
- **Cause.** Lua hashes only 32 bytes of a string, so strings that differ in an id shared a few chains.
- **Fix.** `interning.rs` takes the place of Lua's table of strings, and hashes every byte. Patching Lua would have meant keeping a copy of its source, since the crate that builds it takes no patch.
- **Test.** `strings_that_differ_only_in_an_id_share_no_long_chain`.
- **Cost.** `pairs` and `cjson.encode` give keys of 32 bytes or more in another order than before. It is not Valkey's order either: that was tried as Lua's hash over every byte, and did not match.
