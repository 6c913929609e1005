# B484: a very long `UNSUBSCRIBE` is disconnected with no reply

- **Found by** an attempt to break B481's fix, which caused it.
- **Showed as** "client buffers are full", with 200,000 channels of 200 bytes. Half as many pass.
- **Cause.** S136 answers with one reply of 48 MB, which was added to a charge that still counted the ended subscriptions.
- **Fix.** The connection is charged afresh before it gets that reply.
- **Test.** The guard `long_unsubscribe_gets_no_reply`.
- **Cost.** None is known.
