# B146: a cut-off node with a client on its machine takes the keys of two healthy nodes

- **Status.** Fixed. It came with [B116](B116-joiners-depose-the-good-node.md)'s fix: at `35b3e5e` the cut node is deposed, and the longest wait is 4.1 s. 0.3.0 deposes none.
- **Found by** reading that fix, and then fault testing with a packet filter.
- **Shows as** both healthy nodes of three being deposed 1.5 s after the third is cut off, in 7 cuts of 7. A client beside the third asks it for a key twice a second, and the others have time-outs of 3 s.
  In five the appeal held, and clients waited 5.1 to 6.1 s. In two it was [spent](B141-appeal-is-spent.md), and the cut node kept every slot. Time-outs of 1 s did not show it, nor did four nodes, nor such a client beside every node.
- **Promise.** Keys wait 5 s at most, and other keys are unaffected.
- **Cause.** The other clients all wait for the cut node, so the healthy nodes seem to have none. A request for a key counts as a visit even from the node's own machine, and even if it is redirected.
  In `conviction`, one accuser is half of two witnesses, so it deposes two nodes that reach each other.
- **Fix.** Only requests for maps let a minority depose nodes that reach each other, or win an appeal. Clients send those when their requests fail elsewhere, and those from a node's own machine do not count.
  Requests for keys still protect a node, and decide between two. To ignore local ones would blind a node whose clients come through a proxy on its machine.
- **Result.** The script `local_client_takes_every_key` saw no healthy node deposed, in three runs. Its clients waited 5.1 to 5.2 s, and 3.1 s with no local client:
  the cut node keeps its own keys until a time-out of 3 s has sent one of them to the others for a map.
- **Cost.** Where all clients use the any-key port, two of three that are cut off together keep their keys.
- **What remains**, by reasoning. A cluster client that is cut off with the node, and has another address, looks like B116's. The healthy nodes then win their keys back by appeal.
- **Test.** `a_lone_node_whose_clients_ask_only_for_keys_wins_its_own_back_and_deposes_nobody`. Since [B156](B156-island-takes-every-key.md), requests for keys can win an appeal.
