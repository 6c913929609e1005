# B100: an authority that is appended to `--tls-ca` can be ignored with no warning

- **Found by** giving `--tls-ca` eleven files as editors and `cat` make them, beside `openssl verify`.
- **Showed as** writes failing with "its certificate is not signed by an authority in --tls-ca", after the manual's rotation and a restart of two memory nodes in turn. Until a connection is made anew, nothing shows.
- **Promise.** "Finish each step on all nodes before the next, and no request fails" (`docs/security.md`).
- **Cause.** `read_pem` (`tls/src/credentials.rs`) strips only the file's first byte-order mark, and the parser skips a certificate whose `BEGIN` is not at the start of a line. OpenSSL accepts that file.
  The second certificate is also skipped if the first lacks its last line's end, which OpenSSL refuses, if it is indented, or if it is a `TRUSTED CERTIFICATE`. A chain in `--tls-cert` is read by the same code.
- **Fix.** Every mark is stripped, and a `BEGIN` that is glued to an `END` gets its line. Any other certificate that the parser would skip makes the file refused. One that is commented out stays out.
- **Test.** `credentials::tests::every_certificate_of_joined_files_is_read_however_each_was_saved`, which fails without the fix.
