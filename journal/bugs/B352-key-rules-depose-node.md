# B352: A large request under many wildcard rules stalls its node

- **Found by** independent testing of clients, with an `MGET` of 30,000 keys under 100 rules.
- **Cause.** Every name was matched against every rule in one turn. So it was for channels, at `EXEC`, four times a second for a blocked client, in scripts, in listings and in `ACL DRYRUN`.
- **Fix.** S91: the check counts its work. One that may take over a millisecond goes in steps while its request is parked.
  One automaton for all of a user's rules would be quicker for most, but its size is exponential for some, and a client chooses the names.
- **Tests.** `many_names_under_many_wildcard_rules_are_all_checked_and_make_no_long_turn` in `serving`, and `a_long_check_goes_in_steps_and_misses_no_name`.
- **Cost.** A request with a long check waits for its connection's earlier replies. A script's checks count against its second.
