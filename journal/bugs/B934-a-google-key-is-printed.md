# B934: a Google key is printed whole

- **Status.** Fixed. It is as old as the archive.
- **Found by** a review of the code against its outside sources.
- **Shows as** an error that quotes the key, where that was put in `GOOGLE_SERVICE_ACCOUNT` in place of its path.
- **Cause.** Only variables with some words in their names were hidden, and only where they were quoted exactly.
- **The same kind,** found by reading: a key that was encoded twice, which the JSON parser quotes; a login in an endpoint's URL; a temporary token that a server's refusal repeats; Azure's connection string given as the URL; and a password in base64 with a slash, given in place of its file.
- **Fix.** The key is refused unseen. A store's errors lose all quotations of settings, everything after a refusal's message, logins, pieces of secrets, and words as long as a token. A missing secret file is named only if that looks like a path on this machine. A name with a dot still does.
- **Cost.** Some errors say less.
- **Tests.** `a_key_that_is_given_in_place_of_its_file_is_not_shown`, `no_form_of_a_secret_is_left` and `no_flag_or_variable_shows_a_password_that_it_was_given`.
