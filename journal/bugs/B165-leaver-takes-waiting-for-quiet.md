# B165: a leaver took clients that were waiting for it to be quiet

- **Found by** a leave under 60 clients, each with one heavy script under way.
- **Showed as** 32 closed connections. Each client got its answer, and its next request met the close. None of them had seen a redirect.
- **Cause.** A leaver stays until cluster clients have sent no key for 2 s. These sent none because their scripts, which it had forwarded, were still queued. Any wait of over 2 s does the same.
- **Fix.** Quiet is not counted while a cluster client has been waiting for an answer.
- **Cost.** Such a leave lasts until 2 s after the last slow answer, within the same limit of 35 s.
- **Afterwards** the same load had no error.
- **Wrong guess.** That `has_untaken_input` misses a connection which waits for room. It does, but whoever closes a connection also asks whether the socket is readable.
- **Test.** `a_leaving_node_stays_to_redirect_a_client_that_it_has_kept_waiting`. One connection with a pipeline did not show it: the end of the pipeline is read late, and redirected.
