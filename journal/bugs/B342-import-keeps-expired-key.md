# B342: import gave a key too long a life if the source's clock was ahead

- **Found by** outside testing of the tools, as a lead.
- **Showed as** a key that had expired at the source, and was imported with the source's deadline.
- **Cause.** The source's time comes from one of the batch's deadlines. If all had gone by then, the clocks were taken to agree.
- **Fix.** Such a batch is read again.
- **Tests.** `a_key_that_expires_before_the_clocks_are_compared_is_not_imported`.
- **Cost.** None.
