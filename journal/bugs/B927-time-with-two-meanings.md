# B927: a time that contradicts its zone is taken

- **Status.** Fixed.
- **Found by** a review of the code against its outside sources, at 0.5.0.
- **Shows as** `2026-07-10T18:02+01:00[Europe/Berlin]` taken an hour late, and `06:02+02:00 PM` twelve hours early. `18-02` and `18:00-18:05` were read as offsets.
- **Cause.** Any word after an offset was dropped, and any number after a dash was one.
- **Fix.** A word after an offset must be a place or UTC, and agree with it. A time needs its minutes, and an offset must be whole quarters of an hour, from -12 to +14.
- **Cost.** `+01:00 CET` is now refused.
- **What remains.** `09:00-10:00` is a well-formed time. The rewind prints what it has understood.
- **Test.** `one_that_could_mean_two_is_refused_by_name`.
