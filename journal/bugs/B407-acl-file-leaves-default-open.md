# B407: an ACL file without `default` leaves loopback open

- **Found by** outside reading of the manual.
- **Showed as** a `SET` that is taken with no login, where there is no password file.
- **Cause.** As in Valkey, `default` keeps its rights unless the file names it.
- **Fix.** With such a file and no `--password-file`, there is no default user.
- **Test.** `a_file_without_a_default_user_lets_nobody_in_without_a_login`.
- **Cost.** Clients and gateways that relied on it must log in, or the file must have `user default on nopass ~* &* +@all`. That differs from Valkey.
  Some outside scripts' set-ups send the same request as the hole's, and so must fail: `gateway/denied_name_loses_watch.py`, `messages/celery_runs_twice.py`, and those of `guards/` whose users lack `default`.
  `a_greeting_counts_even_if_it_is_denied`, `celery_runs_twice` and `serving::applications::users` cover their subjects.
