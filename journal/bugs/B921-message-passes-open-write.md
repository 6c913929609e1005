# B921: a message passed a write that got `UNKNOWN`

- **Status.** Fixed, in S36.
- **Found by** outside testing of the suspected wrong answers.
- **Showed as** a subscriber that heard of a write and read no key. The write landed when its gateway's cut healed.
- **Cause.** Only a refused write barred messages. One that might yet land barred listings alone.
- **Fix.** A message is refused if it was pipelined behind a write that gets `UNKNOWN`, or while such a write is open. A script's cannot be refused, so it waits, as for a channel that is out of reach.
- **Cost.** While a write is open, its connection publishes nothing, and a script there that has published holds its slot's other scripts (S142).
- **Tests.** The drill `open-writes`, with `PUBLISH`, a transaction and a script, and the sabotages `S36.unknown` and `S36.script`.
- **The manual** said in one place that no later command passes such a write. Commands on other keys have no order with it, with or without a fault, and the page now agrees with the promises.
- **The outside script still exits 1.** It now sees `UNKNOWN`, `TRYAGAIN` and no message, which its own words allow. But its verdict also needs the write never to land once the cut heals. That takes a way round the cut, which a gateway does not have.
