# B908: run again with a relative time, a rewind puts the bad values back

- **Status.** Fixed by H35.
- **Found by** outside testing of suspected losses, at 0.5.0.
- **Shows as** a rewind to `6s ago` that mends 199 keys of 200, and says to run it again. That exits 0, with all 200 bad.
- **Cause.** Each run read the time against its own present, and no error named the second.
- **Fix.** The second is printed first, and ends each error and a dry run. The cluster keeps it until a rewind of that pattern and database succeeds. Meanwhile a relative time is refused, with both meanings as absolute times.
- **Cost.** A relative time needs the right to `TENURE.DUMP`. In a pool that is full throughout, nothing can be kept, and only the error names the second.
- **Test.** `a_relative_time_is_refused_while_its_rewind_is_unfinished`.
