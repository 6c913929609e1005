# B521: only one address of a name was tried

- **Found by** outside testing of 513b6629.
- **Showed as** a gateway that gave `CLUSTERDOWN` for ever, because the first node of its name had left.
- **Cause.** A lookup kept one address.
- **Fix.** S223, in the host, so that it holds for `--pool` and for peers too. An address that is silent gets a second, by `TCP_USER_TIMEOUT`, which needs no timer.
- **Not chosen.** To dial all at once: 500 gateways would open 96 connections each. To take them in turn: `localhost` would fail every other first try.
- **Limit.** An address that accepts, and is of another pool, stays first.
- **Test.** `every_address_of_a_name_is_tried_and_the_live_one_is_then_first`, with one that refuses and one that drops.
