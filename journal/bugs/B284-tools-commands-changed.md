# B284: three documented commands changed, with no step in the changelog

- **Found by** outside testing of the upgrade from 9493c1a.
- **Showed as** an unknown `TENURE.DIGEST`, and new replies from `TENURE.DUMP` and `TENURE.SNAPSHOT`.
- **Cause.** Collections changed them, and the entry left that out.
- **Fix.** The changelog has the step. The commands stay as they are, so there is no test.
