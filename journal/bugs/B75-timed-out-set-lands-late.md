Status: open. It still showed in one run on `fc0a153`.

# B75: with the manual's go-redis tuning, half a second of packet loss undoes an acknowledged SET

- **Found by** running go-redis 9.17.2 through short cuts of one node's port on 0.3.0. It was not tried on a Valkey cluster.
- **Showed as** `SET k 1` is OK, `SET k 2` is OK, `GET` gives 2, and later 1: 12 rounds of 12, in 2 runs, with no error. The control passed.
  The manual warns of resends, but its own tuning causes this one, and its remedy does not name a plain `SET`.
- **Cause.** The library times out, closes, and resends. The kernel retransmits the first copy with its FIN, and the node runs it: `compute/src/serving/reading.rs` drops the requests
  of a client that has hung up only after a pause. B1 is the same fault in `import`.
- **Suggested fix.** Add `SO_LINGER` 0 to the tuning's dialer (untested). Or drop writes that arrive with the hang-up, at the cost of clients that half-close.
- **Test.** `tests/known-bugs/run BINARY B75` (`go_tuned_set_lands_late`).
