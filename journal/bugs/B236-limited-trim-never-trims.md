# B236: `MAXLEN ~` with a `LIMIT` under 100 never trimmed

- **Found by** outside testing of what the code assumes of Valkey.
- **Showed as** a stream of 6,001 entries that was capped at 100.
- **Cause.** The count was cut to the limit, and then rounded down to hundreds.
- **Fix.** It is rounded first, and a limit under 100 is not rounded.
- **Test.** `a_capped_stream_stays_short_at_any_limit`, in `tenure-conformance`.
- **Cost.** None.
