# B221: a clean stop cut a pipeline that ended in a blocking command

- **Found by** outside testing of gateways and client libraries.
- **Showed as** one `RPUSH` that left two elements.
- **Cause.** A blocked client was disconnected without a reply, whatever came before it. redis-py then sends the whole pipeline again.
- **Fix.** If an earlier request of the burst has run, the blocked one gets `TRYAGAIN`, and the connection goes on to the end of its burst. A lone one is still disconnected, because workers reconnect for that, and some stop at an error.
- **Test.** `serving::closing::a_stop_answers_a_blocked_command_only_if_its_pipeline_has_begun_to_run`.
- **Cost.** Such a pipeline gets an error in a planned stop.
