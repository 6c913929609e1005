# B484: a very long `UNSUBSCRIBE` is disconnected with no reply

- **Found by** an attempt to break B481's fix, which caused it.
- **Showed as** "client buffers are full", with 200,000 channels of 200 bytes. Half as many pass.
- **Cause,** by reading: S136 answers with one reply of 48 MB, while the subscriptions are still charged.
- **Open.** No fix was tried. B481's stays, since that was a wrong answer.
- **Test.** `long_unsubscribe_gets_no_reply`, which is expected to fail.
