# B156: two nodes that are cut off together take every key from the one that any-key clients reach

- **Status.** Fixed. It was a regression: on 0.3.0 the good node keeps its third, and serves it throughout.
- **Found by** reading [B146](B146-local-client-takes-every-key.md)'s fix, and then fault testing with a packet filter.
- **Shows as** the only node that clients reach going from a third of the slots to none, in 3 cuts of 3. Every request then gets `TRYAGAIN the slot is changing owner` until the cut heals; 20 s were watched.
  Its clients use the any-key port. If only one node is cut off, that one is deposed, as it should be.
- **Promise.** Keys whose owner is changing wait 5 s at most, and other keys are unaffected. The manual lets any-key clients wait in a split only "for the other side's keys", and B146's stated cost is that the two *keep* theirs.
- **Cause.** A visit counts for 750 ms, and a busy any-key client sends nothing while it waits for a forwarded request. So in `conviction` the good node has no clients, and the two accusers, which reach each other, depose it.
  An appeal needs `is_near_seekers`, and any-key clients never ask for a map. So it stays deposed however many requests it gets, and although the other two get none.
- **Fix.** Two parts, since either alone leaves a hole.
  - A node that has passed a request on in the last 5 s reports that clients may be waiting. Witnesses that have neither clients nor such requests do not depose it, unless it reaches them.
  - Requests for keys win an appeal if no node reaches the deposed one, and no accuser has clients. That covers clients that come after the verdict, and clients that waited on both sides.
    It deposes nobody, so B146 stays fixed.
- **Not chosen**, by reasoning. To count waiting as having clients. Cut nodes hold the requests of clients that they have lost, so they would depose the good node, with no appeal.
  And the appeal alone: the good node would lose its keys for seconds, and might get others back.
- **Cost.** A node that is cut off alone, and had passed requests on, keeps its keys until a witness has a client, or for 5 s after it has given those requests up.
  One with a client on its own machine can win its share back once, until a witness has a client.
- **What remains.** A node that needs the appeal gets a share back, which need not hold the keys that it had: `island_takes_every_key --late`.
  By reasoning: if both sides have clients, the majority wins, and a new planner does not know that a node may appeal.
- **Tests.** `clients_that_wait_protect_a_node_from_those_that_have_none_and_depose_nobody`, `a_lone_node_whose_clients_ask_only_for_keys_wins_its_own_back_and_deposes_nobody`
  and `requests_for_keys_do_not_win_back_the_keys_of_an_island`. The second replaces B146's test, whose last line required this bug. Only the script `island_takes_every_key` checks that real nodes report waiting.
