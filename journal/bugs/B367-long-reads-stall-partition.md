# B367: long reads ahead of writes stall a partition

- **Found by** outside testing with a recorded load.
- **Symptom.** Pipelines of `HGETALL` and `HINCRBY` on hashes of 34 KB got `TRYAGAIN` with no fault, and other clients waited 3 s.
- **Cause.** A write whose reads are too long to carry comes back, with all behind it in its lane. Only its slot was remembered, so the lane moved by one key for each try.
- **Fix.** All writes that the partition's lane has by then wait for their reads, and so do that connection's next 255, in any slot. B368, in which a waiting write held up other clients, was mended with B350.
- **Test.** `gateway::isolation::a_pipeline_of_long_reads_and_writes_does_not_come_back_for_each_key`.
- **Cost.** A connection's first such write still stalls the lane once.
