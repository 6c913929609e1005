# B929: the standby shows parts of transactions that are within its limits

- **Status.** Fixed. It is as old as the standby.
- **Found by** outside testing of the standby.
- **Shows as** a reader that sees some of 48,000 keys of one transaction, or one of a small slot's two keys while its partition of 300 MB is copied.
- **Cause.** Each value beyond 8 MiB took a staging key of its own, and so two of a request's 65,530 keys. A copy came by the keys' lengths, and an overfull round ended anywhere. A slot's large collections also counted as bytes of the request.
- **Fix.** Short values share staging keys of 512 KiB, which a new edit of `TENURE.MERGE` unpacks. A copy comes by slot, and its rounds end between slots.
  Filling the request's 15 MiB first was not enough: 65,000 keys of 640 bytes would still take over 100,000.
- **Cost.** The protocol has one more edit. A node of 0.5.0 refuses it, and the slot is then written as before.
- **Tests.** `a_slot_at_the_stated_limits_appears_all_at_once`, and the order of a copy in `followers_pass_on_a_collection_whose_load_spans_several_commits`.
