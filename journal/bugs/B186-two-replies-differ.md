# B186: two malformed inputs got other replies than Valkey's

- **Showed as** a syntax error for `HGETDEL key fare eta driver`, where Valkey complains that `eta` is no integer; and an error for `cjson.decode('0x10')`, where Valkey gives 16.
- **Cause.** Valkey never looks at the word `FIELDS` where nothing else could be, and reads JSON's numbers with C's `strtod`. The random comparison always sent the word, and no listed script had a hexadecimal number.
- **Fix.** All commands of the form `FIELDS count` share one parser, which ignores the word as Valkey does. A JSON number with an `x` goes to Lua's own reader.
- **Tests.** The random commands for hashes now send another word one time in six, and `scripts.txt` has hexadecimal numbers.
