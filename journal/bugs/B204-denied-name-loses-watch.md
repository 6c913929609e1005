# B204: a client named `watch:…` committed unchecked if its user could not run `CLIENT`

- **Found by** outside testing of gateways and client libraries.
- **Showed as** a commit over a rival's write, after a gateway's restart.
- **Cause.** Rights were checked before the greeting was noted, and ioredis ignores `NOPERM`. So it looked like a client with no library. `NOAUTH` and a name with a space did the same.
- **Fix.** What a greeting declares counts whatever its reply is (S70). The suggestions were to let every user run those commands, which would make ACL files mean something else, or to refuse `WATCH` after a denial, which would stop safe libraries under common rules.
- **Test.** `serving::named_watches::a_greeting_counts_even_if_it_is_denied`.
- **Cost.** None known.
