# B407: an ACL file without `default` leaves loopback open

- **Found by** outside reading of the manual.
- **Showed as** a `SET` that is taken with no login, where there is no password file.
- **Cause.** As in Valkey, `default` keeps its rights unless the file names it.
- **Open.** Programs that rely on that would break, among them two of the outside testers' set-ups. No fix has been tried.
- **Test.** `acl_file_leaves_default_open`, which is expected to fail.
