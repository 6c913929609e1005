# B30: a credential of zero bytes let anyone in

- **Found by** giving nodes credential files as people and crashes leave them.
- **Showed as** `AUTH ""` making an administrator, and a tool with no secret reading the pool, once the files had been zeroed or saved as UTF-16LE.
- **Cause.** Zero bytes are valid UTF-8, and HMAC pads its key with zeros. So a line of them was the empty key, which stands for no secret.
- **Fix.** A file with any control character but white space is refused, with the likely causes. Running nodes keep what they had.
- **Elsewhere.** Every secret and password, of nodes and tools, is read by this one function. It now also drops the byte-order mark of each line, which joined files have.
- **Test.** `verbs::secrets::a_file_is_read_with_any_line_ending_but_must_be_text`, which fails without the check.
