# B32: a script could read another client's error value

- **Found by** reading the sandbox, and then with two scripts on a real node.
- **Cause.** The error of a `gsub` callback was kept in Lua's registry, which outlives the script, and was recognised by a text that any script could raise.
- **Fix.** It is recognised by a Rust type, and removed when it is caught.
- **Elsewhere.** The registry holds nothing else of a script's, and the random state and the failed line belong to one run.
- **Test.** `serving::scripts::a_script_cannot_catch_the_error_value_of_an_earlier_one`, which fails on 0.3.0.
