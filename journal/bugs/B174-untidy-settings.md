# B174, B177, B184: settings as people type or save them were misread

- **Found by** typing `--zones "east, east, west, west, north, north"`, and by files of variables with CRLF.
- **Showed as** 1,021 of 6,000 keys lost with one zone, since `east` and ` east` were two (B174); a memory node on a new, empty directory `data\r` (B177); and `TENURE_OVERWRITE=false` conflicting with `--only-missing` (B184).
- **Cause.** Each flag's parser met the raw text, and only the one for addresses trimmed it.
- **Fix.** `settings` tidies every word and variable before the parser sees it, by what the parser's description says of the flag: a switch, a list, a path or plain text.
  What has one meaning is mended. What may have two is refused: a trailing comment, half a pair of quotes, an unexpanded `~` or `$`, a lone carriage return where a line was to be continued.
- **Tests.** `settings::tests` walks every flag of every subcommand, so later flags are covered. `zones_that_an_earlier_release_took_for_two_are_noticed_and_mended` runs real processes.

## Options

| For the settings | Verdict |
|---|---|
| A trimming parser on each flag | The next flag forgets it, and a parser cannot make a variable count as unset. |
| Wrapping each flag's parser | clap does not let one parser call another. |
| Tidying the words and the environment first | Chosen. |

**Trimming alone is the same bug reversed.** A node that has always run on `data\r` would start empty on `data` after an upgrade. So a path that exists as it was written is used as it is, and one that exists in both forms is refused.

| For pools that have such zones | Verdict |
|---|---|
| Have the operator name the zones again | Nobody would know to: `status` showed nothing, and an entry keeps only 32 bits of the name's CRC. |
| Rewrite those bits | They order the ring, so most seats would move at once. |
| Recognise two spellings from their CRCs | Chosen. |

A CRC is linear, so a leading space or a capital changes it by an amount that depends only on the name's length, and a trailing character by one that depends only on the CRC.
`spelling.rs` tests for those. Every node computes the same zones from the directory, so owners count the shared copies and `repair` separates them as it does any others.
By arithmetic, about one pair of unrelated names in 20,000 passes for one, which only keeps copies further apart; none of 94 usual names did. Entries of format 4 are marked as plain, and two of those are never merged.

On pools that the last release made with six nodes and 6,000 keys, `same_zone_bytes` went from 0 to 1.1 MB with spaces, and to 2.2 MB with a capital and a carriage return. After `repair` it was 0, and every key was read without each zone in turn.

**Not recognised:** capitals more than 15 characters from a name's end, and spaces or quotes in names of over 32.
