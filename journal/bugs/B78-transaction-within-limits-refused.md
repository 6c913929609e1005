Status: open. It still showed in one run on `fc0a153`.

# B78: a transaction within the stated limits is refused

- **Found by** trying the stated limits on 0.3.0.
- **Showed as** "limited to 16 MiB and 65536 keys" for 65,000 `SET`s in 8.4 MiB, and for 15,000 in 14.8 MiB, every time. 10,000 commit.
- **Cause.** `compute/src/client/session.rs` charges an unstated 128 bytes a key.
- **Suggested fix.** Count only the requests' bytes against the 16 MiB, since the keys have a limit of their own.
- **Test.** `tests/known-bugs/run BINARY B78` (`transaction_within_limits`).
