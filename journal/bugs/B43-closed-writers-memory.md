# B43: the requests of closed connections took gigabytes

- **Found by** 200 clients that each wrote 4 MB at a time, and reconnected when closed.
- **Showed as** 1.1 to 2.0 GiB on one node, with most writes failing.
- **Cause.** A request was charged to its connection. Closing that removed the charge, and left the request in the store. Nothing but closing ever slowed a sender.
- **Fix.** The charge belongs to the operation, and ends with it. At the limit, requests stay in their sockets. Orders from other nodes are treated alike.
  [The design](../bytes-in-flight.md) has the rules, options and costs.
- **Tests.** `flight::the_requests_of_closed_connections_stay_charged` and `flight::large_writes_stay_in_their_sockets_while_the_pool_takes_none` in the serving tests.
  Two more guard the waiting itself, and pass without it: `flight::two_nodes_that_forward_large_writes_to_each_other_stop_reading_and_go_on` and `flight::clients_that_stop_halfway_keep_no_large_request_waiting`.
