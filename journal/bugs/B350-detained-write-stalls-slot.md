# B350: a write that waits for its reads stalls its slot

- **Found by** outside testing of clients.
- **Symptom.** Pipelines of long reads and writes made a numbered database save one write at a time. Another client waited 21 s, and redis-py timed out and sent writes again.
- **Cause.** A detained write held back all clients' writes of its slot, to keep S23.
- **Fix.** It holds back only its own connection's requests, and S23 is applied to it again as it leaves. Long reads are remembered for each connection.
- **Test.** `gateway::isolation::a_write_that_waits_for_its_reads_holds_up_no_other_connection`.
- **Cost.** A detained write whose client has closed its sending half is refused, if another connection has written the slot since.
