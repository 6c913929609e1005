# B997: a half-close with the first request was refused if the client had connected 0.2 s earlier

- **Found by** outside testing of the clients. 0.4.0 has it too.
- **Showed** as `TRYAGAIN` for `slow-program | nc -N`, on an idle cluster, for 14 or 15 writes of 15.
- **Cause.** A first request after a silence was dated from the connection's arrival, so its hang-up was too old to be excused.
- **Fix.** No age counts. The write runs unless another connection has written its key since this one came: see [the order of events](../giving-up-by-order.md).
- **Tests.** `given_up::half_closes`.
