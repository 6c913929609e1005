# B40: with two zones, `repair` copied for ever

- **Found by** losing one of four nodes in two zones, in a pool sized by the guide.
- **Showed as** 80 to 180 MiB a second moved with no client, and a failure after 30 s.
- **Cause.** The other zone was preferred to room, so every cycle read its victims and then found no space for them.
- **Fix.** A repair takes the pair that shares least among the nodes with room, and no more victims than a quarter of that room. It separates copies only where twice the least room is free,
  so nothing moves back and forth. When the count of shared copies stops falling, it says how much is left, and exits 0.
- **Costs.** In that case the command waits 3 s longer, or 20 s if the other zones look roomy and the owners still move nothing.
- **Test.** `cli::copies::where_one_zone_lacks_room_repair_makes_two_copies_and_says_so`, which fails on 0.3.0.
- **A wrong guess.** The test's later writes got `OOM` in 7 runs of 40, which looked like a late fallback to one zone. In fact partitions were repaired in order, so one node's took all the scarce room
  and its neighbour filled up beside an empty one. They are now repaired in the order of their reversed bits.
