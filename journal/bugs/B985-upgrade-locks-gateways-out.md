# B985: the upgrade to 0.5.0 locked out gateways whose user named each command

- **Status.** Fixed.
- **Found by** outside testing of the operator's tools.
- **Showed as** no write being served through a gateway once every compute node was new. Its user had just what the manual of 0.4.0 asks for.
- **Cause.** That user needed every keyed command, and two were new. They could not be granted first, since 0.4.0 refuses a file that names them.
- **Fix.** It needs the commands of 0.4.0, and no later ones. A file may also grant a `TENURE.*` command that this release lacks, so that the next one's can be granted early.
- **Cost.** A user that is denied only `TENURE.APPLY` or `TENURE.MERGE` can be a gateway. It could already write every key.
- **Test.** `a_gateway_needs_no_more_than_it_did_in_release_0_4_0`, which also pins the number of those commands.
