# B720: a repair stalled beside a full zone, though other members had room

**Fixed.** Nothing was lost, but some segments stayed on one copy until an operator made room.

- **Found by** CI, where `where_one_zone_lacks_room_repair_makes_two_copies_and_says_so` failed once. On busy cores it failed 2 runs of 48.
- **Showed as** "nothing has changed for 30s" from `repair --lost`. Zone `a` had one member left, which was full. In one run both members of zone `b` were about a quarter free.
- **First cause.** While room is held for a repair (C32), every member counts as tight. So the repair saw no member with room, and fell back on the pairs that puts may use, all of which had the full member.
  That test's pool is near the share at which room is held, so it depended on the packing and on the repair's pace.
- **Second cause.** A repair kept a segment's other copy on its member, however full that was. After an outage had left `b` uneven, all members but one filled, and a copy needs two.
- **Fix.** To a repair, a member whose room is held has room unless it is starved. And a member that is under 20% free comes after a near one that has clearly more.
- **Test.** `where_one_zone_lacks_room_and_the_other_is_uneven_repair_makes_two_copies` failed 6 runs of 6 without the fix. With it, both tests passed 24 runs of 24 on busy cores.

With the same steps in a script, and a pause in place of the stop:

| Fixes | Repairs that stalled, with 4,350 keys | With 4,550 |
|---|---|---|
| Neither | 1 of 3 | 3 of 3 |
| Only held room | 0 of 3 | 2 of 3 |
| Only the fullest last | 1 of 3 | 1 of 3 |
| Both | 0 of 3 | 0 of 13 |

**Wrong guess.** That two members were full, since the failed run's log showed one lagging. The first reproductions had room on two.

**Left.** A repair still moves only segments that lack a copy. If all members but one are full from the start, it cannot use that one's room.
