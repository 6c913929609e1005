# B141: the good node wins its appeal, is deposed again, and has no keys until the cut heals

- **Status.** Fixed. It was what [B116](B116-joiners-depose-the-good-node.md)'s fix left. On 0.3.0 the good node keeps its third.
- **Found by** reading that fix, and then fault testing with a packet filter and clients that come seldom.
- **Shows as** no key being served, for the 25 s that were watched, when two nodes of three are cut off together. It did in 7 cuts of 13, with one session, with 32, and with a new client every 2 or 3 s.
  The script's time-outs are 3 s, and 0.3 s showed it too. The verdicts of one run: the good node deposed at 1.5 s, trusted at 3.6 s, one cut node deposed at 3.9 s, the good node deposed at 4.3 s, and the cut node trusted at 6.0 s.
- **Promise.** Keys wait 5 s at most. Nodes that are cut off together, and have no clients, lose their keys to the side that has.
- **Cause.** A visit counts for 750 ms. The appeal takes 300 ms and three times the node's lateness, and the conviction of each accuser then takes as long again. If the visit lapses first, an accuser that is still trusted
  deposes the good node. `has_returned` then bars it, however many clients come.
- **Fix.** A node that has won its appeal counts as having clients for as long as half of its witnesses miss it. The other side still has its own appeal.
- **Test.** `one_visit_settles_an_appeal`. The script `appeal_is_spent` passed three times, in 12 cuts.
