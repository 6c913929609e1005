# B273: After a move, slow scripts on one key hold their partition's other keys for 7 s

- **Found by** outside testing of 65813d0e, with a recorded load.
- **Showed.** After a kill or a leave, a `GET` waited 6 to 7.7 s behind another key's 16 slow scripts.
- **Cause.** A lane sends its 16 oldest requests ahead as scouts, and held the rest until every one was back.
- **Fix.** S109. The rest follow at the first reply, or once the owner is heard 100 ms later and has given none back. The first reply alone would not do, since all scouts may stand in one long queue.
- **Test.** `slow_requests_that_go_first_to_an_heir_hold_up_no_other_key`.
- **Cost.** None measured.
