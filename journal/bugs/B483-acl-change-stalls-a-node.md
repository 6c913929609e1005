# B483: A change of the ACL file got a node with many subscriptions deposed

- **Found by** independent testing of clients.
- **Showed:** with 100,000 channels under 100 rules, the node stood still for about 1 s.
- **Cause:** Every channel was matched against every rule in one turn. The fix for B352 missed this place.
- **Fix:** S91 holds here too, and only users whose rights have changed are checked.
- **Test:** `many_subscriptions_are_checked_against_new_rules_in_no_long_turn`.
- **Cost:** A subscriber hears a lost channel until the check reaches it.
