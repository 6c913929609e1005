Status: open. It still showed in one run on `fc0a153`.

# B79: with 28,000 keys watched in several commands, EXEC is always null

- **Found by** trying the stated limits on 0.3.0.
- **Showed as** 3 tries of 3 with 30,000 keys, watched 100 at a time. Nobody wrote, so a retry loop would never end. One `WATCH` of 30,000 keys works, and so do 10,000 in several.
- **Cause.** `store/src/versions.rs` keeps two generations of 14,000 versions.
- **Suggested fix.** Keep the versions that an open watch needs, or refuse the `WATCH` that passes the limit.
- **Test.** `tests/known-bugs/run BINARY B79` (`transaction_within_limits --watch`).
