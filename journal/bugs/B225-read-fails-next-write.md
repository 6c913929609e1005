# B225: a write fails for the reads ahead of it

- **Found by** outside testing of gateways.
- **Symptom.** A `SET` behind an `MGET` with too long a key got the error of the `MGET`. A `DEL` behind long reads got the error for 144 MiB.
- **Cause.** A write carries those reads (S25), so their keys and values counted as its own.
- **Fix.** A store never refuses such a write in its turn. It gives the reply for reads that are too long, and the front sends the write again alone, once they have been answered.
- **Test.** `gateway::isolation::a_write_does_not_fail_for_a_read_that_is_ahead_of_it`.
- **Cost.** A write behind reads that is rightly refused, as by a full pool, takes two tries.
