# B359: a gateway of the previous release gave wrong replies in front of new nodes

- **Found by** outside testing of the operator's tools.
- **Showed as** a read's reply a second time, and four raw bytes, after a write's error. A write behind a read of 40 KB got `TRYAGAIN`.
- **Cause.** The reply to a write that carries reads had changed in two ways, and the channel's version had not.
- **Fix.** The channel has version 5, and an owner answers version 4 as before (S81).
- **Tests.** `a_write_that_carries_reads_is_answered_in_the_form_of_its_channels_version`.
- **Cost.** While either end is of the previous release, a read that is lost ahead of such a write may fail, as it did then.
