# B258: A node that is full of clients refuses gateways, and keeps its keys

- **Found by** outside testing of 65813d0e, under stress.
- **Showed.** A node at its limit of clients kept its keys, and a new gateway gave `TRYAGAIN` for them.
- **Cause.** Only nodes could use the reserved descriptors.
- **Fix.** S105. A caller that logs in as a gateway may use half of that reserve. The other half stays for nodes, since a gateway needs only a client's login. Callers that have said nothing yet do not count against it.
- **Test.** `a_compute_node_that_is_full_of_clients_lets_a_gateway_in`.
- **Cost.** A client of a full node that begins with a right `AUTH user password` may get `OK`, and the refusal for its next command.
  A gateway that the network cuts off from one owner still does not go by way of another node.
