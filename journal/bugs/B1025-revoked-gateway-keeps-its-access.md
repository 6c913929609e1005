# B1025: a gateway keeps all its access after its user is switched off or removed

- **Status.** Fixed. It is a hole in security. 0.4.0 has it too.
- **Found by** outside testing of the clients.
- **Shows as** a gateway that still wrote 20 keys of 20, on both nodes, 10 s after the nodes' ACL file had its user `off`, or had lost it. The nodes refused that user's logins by then, and a plain client of the same user had been closed. The access lasts for as long as the channels do. Whoever has a gateway's password can reach all data, so this is the user that most needs revoking.
- **Promise.** docs/users.md: "Within two seconds, open connections have the new rights", and "A connection is closed if its user has gone or is `off`". docs/security.md: a gateway "logs in to the nodes as a client does, and they hold it to a client's rights and limits".
- **Cause.** `TENURE.PEER` takes the socket out of `front.clients`, and passes on only `is_logged_in`. `access::follow_users` visits only `front.clients`. By the code, the same holds when the user loses rights, and for a gateway that a full node admits. `CLIENT KILL` looks only there too, so it cannot close a gateway that `CLIENT LIST` shows.
- **Script.** `revoked_gateway_keeps_its_access`, and with `--gone`.
- **Fix.** A gateway's connections keep their login, and end when the file no longer lets that user be a gateway. One function says what has become of a user, for clients and gateways.
- **Left.** `CLIENT KILL` does not reach a gateway. Switch its user off instead.
- **Test.** `its_channels_end_when_its_user_is_off_or_gone_or_restricted`.
