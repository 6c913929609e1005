# B179: nodes reloaded a certificate that had expired

- **Showed as** no new client or node being able to connect, a second after the files were replaced.
- **Cause.** A reload checked only that the key fitted the certificate.
- **Fix.** A node shows nothing that its callers would refuse. The certificate and its issuer must be in date. A node with `--tls-ca` also keeps a certificate that those authorities and `--tls-name` accept, rather than take one that they refuse.
  One that is not valid yet is taken when its time comes. A starting node has nothing to keep, so it exits and says why.
- **How.** rustls has no accessor for dates, but checks them before it looks for an authority. So verifying against no authority gives the answer with no parser of our own.
- **Also.** Only the first of a run of failed reloads was logged. Now each new cause is.
- **Test.** `every_credential_can_be_replaced_under_load_and_none_is_ever_shown` puts in an expired certificate, a future one and a stranger's, under load.
