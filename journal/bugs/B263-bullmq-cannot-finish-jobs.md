# B263: BullMQ can finish no job once `removeOnComplete` meets a backlog

- **Found by** outside testing of 65813d0e.
- **Showed as** every job failing, once workers with `removeOnComplete: {count: 1000}` met 15,000 completed jobs.
- **Cause.** The script that finishes a job also deletes every surplus one, by six names each, and so used over 65,536 keys. Without that limit, time and memory came next.
- **Fix.** S99: a name that is only deleted, and is absent, gets no line and is not counted. S100: a deletion gives back its value's bytes, and earns time. The limit is now 131,072 keys.
  Only raising the limit would have kept six lines for each job, all to be handled in the turn that stages the script.
- **Wrong guess.** That 250 µs for a deletion was plenty. On a busy machine, 130,000 jobs still ran out of time.
- **Test.** `one_script_deletes_a_backlog_of_jobs`, `a_script_has_time_for_as_long_as_it_deletes_keys`, and the drill of undeclared keys.
- **Cost.** Such a script holds its slot's writes for longer than before: a round trip for each job that is not cached.
- **Left.** A backlog of over about 130,000 jobs is still refused, and must first be shortened with `clean`. One script is one atomic batch, and a batch is staged and encoded in one turn.
  `backlog_is_too_long` in `tests/known-bugs` is expected to fail.
