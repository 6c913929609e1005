# B457: a large `SINTERSTORE` passes the budget

- **Found by** a check of the manual.
- **Showed as** a refusal of 100,000 members of 150 bytes, as over the budget of 144 MiB. 65813d0e refuses them too.
- **Open.** No fix has been tried. `large_store_is_refused` is expected to fail.
