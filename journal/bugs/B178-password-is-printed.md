# B178: `import` printed a password that was given in a URL

- **Cause.** `--from` took any text for a host name, and quoted it in the error. Checking it as an address would not have helped: the parser quotes what it refuses.
- **The kind** is any secret that is given where something else belongs. It also showed with a password, a cluster secret or a private key in place of its file's name, and `status` quoted the reply to `AUTH`, in which a server without that command repeats the password.
- **Fix.** Before the parser runs, any value that looks like a URL or a login is refused unquoted, whatever the flag. So is a credential file's name that neither exists nor looks like a path.
- **Not chosen.** Accepting URLs, which would put passwords in process lists.
- **Test.** `no_flag_or_variable_shows_a_password_that_it_was_given` tries every flag and variable.
