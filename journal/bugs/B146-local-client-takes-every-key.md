# B146: a cut-off node with a client on its machine takes the keys of two healthy nodes

- **Status.** Open, at `db333c0`. It came with [B116](B116-joiners-depose-the-good-node.md)'s fix: at `35b3e5e` the cut node is deposed, and the longest wait is 4.1 s. 0.3.0 deposes none.
- **Found by** reading that fix, and then fault testing with a packet filter.
- **Shows as** both healthy nodes of three being deposed 1.5 s after the third is cut off, in 7 cuts of 7. A client beside the third asks it for a key twice a second, and the others have time-outs of 3 s.
  In five the appeal held, and clients waited 5.1 to 6.1 s. In two it was [spent](B141-appeal-is-spent.md), and the cut node kept every slot. Time-outs of 1 s did not show it, nor did four nodes, nor such a client beside every node.
- **Promise.** Keys wait 5 s at most, and other keys are unaffected.
- **Cause.** The other clients all wait for the cut node, so the healthy nodes seem to have none. A request for a key counts as a visit even from the node's own machine, and even if it is redirected.
  In `conviction`, one accuser is half of two witnesses, so it deposes two nodes that reach each other.
- **Suggested fix.** Do not count keys from the node's own machine against other nodes. Or let a minority depose nodes that reach each other only once they have lacked clients for longer than a time-out.
- **Script.** `local_client_takes_every_key`. Its control passes.
