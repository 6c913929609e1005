# B185: with no passwords, `CLIENT KILL USER default` finds nobody

- **Status.** Fixed.
- **Cause.** A connection's user was derived from its rights, and with no passwords everybody has an admin's.
- **Fix.** Such a connection has a role of its own: the default user, unrestricted.
- **Test.** `serving::access::with_no_passwords_every_connection_is_the_default_users`, which fails on `9493c1a`.
