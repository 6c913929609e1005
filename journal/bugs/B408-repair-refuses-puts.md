# B408: a small pool within the sizing rule answers `OOM` during a repair

- **Found by** independent testing of the tools. B251's fix caused it.
- **Showed as** `OOM` for overwrites, for 10 to 16 s, with four nodes of 128 MiB whose data filled 76% of three. One run with 320 MiB had none.
- **Cause,** by reading. Puts are held back once the used space and the copies still owed pass 85% (C32), and part-filled segments count as used.
- **Open.** No fix has been tried. B251's stays, since that stop lasted.
- **Test.** `repair_refuses_puts`, which is expected to fail.
