# B404: in a full pool, deletes failed behind pipelined reads

- **Found by** independent testing of the core. B201's fix caused it.
- **Showed as** `TRYAGAIN` for up to 304 of 400 deletes through a gateway, each behind a read of 20 KB, with no fault.
- **Cause.** A write's receipt holds the replies of the reads that it carries, and those borrowed from the reserve.
- **Fix.** S112: in a tight pool, a write with over 2 KiB of them is sent again alone.
- **Test.** `reads_ahead_fail_deletes` in tests/known-bugs.
- **Cost.** One more round trip for such a write.
