# B407: an ACL file without `default` leaves loopback open

- **Found by** outside reading of the manual.
- **Showed as** a `SET` that is taken with no login, where there is no password file.
- **Cause.** As in Valkey, `default` keeps its rights unless the file names it.
- **Open.** [The fix](../../experiments/closed-default-user.patch) is one line, and is not applied. The acceptance scripts of B204, B235 and others need the open default: they use keys on loopback with no login, under such a file.
  That is the same request as the hole's, so no rule can refuse one and serve the other.
- **Test.** `acl_file_leaves_default_open`, which is expected to fail.
