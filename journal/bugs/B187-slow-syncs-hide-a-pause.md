# B187: with slow disks, a paused memory node was noticed too late

- **Showed as** `TRYAGAIN` for `SET`s in a nearly empty pool, with syncs of 150 ms and one memory node paused: 5, 15 and 40 refusals under three loads. Nothing was lost.
- **First guess:** a claim's patience of 1 s, since the first report spoke of an empty pool. A trace of each try of each append showed otherwise.
- **Cause.** A member lags once it takes four times its partner's slowest sync, which under load was two syncs. So appends waited 1.5 to 1.7 s for the paused node, and the cut took three more round trips, or 0.9 s.
  The writes behind them had 2 s.
- **Fix.** The link had long known: a node that waits for its disk sends heartbeats, and this one sent none. A member that is silent while its partner syncs now lags, however slow the disks are. No constant was added or changed.
- **Result.** No refusal in six runs with values of 1 KB, at either depth of pipeline.
- **What is left.** With values of 10 KB nearly every append claims a segment, and takes 0.6 to 0.9 s on such disks before any fault. A cut on top of that still passes 2 s: 52, 10 and 23 writes of about 5,500 were refused. The refusal is true, and comes within the 5 s.
  More patience would only turn it into `UNKNOWN`. Fewer syncs for each append would cure it.
- **Test.** `slow_syncs_refuse_puts`.
