# Two counters of a partition wrapped at 32 bits

- **Found by** reading the code: first the root's number, and then every other counter of the partitions, the pool, the store and the memory node.
- **A root's number** rises with each root of one epoch, and would wrap after 500 days at 100 cycles a second. A later root would then rank below an earlier one.
  Now the owner gives the partition up at the last number, which is never sent, and the next takeover begins a new epoch. That costs one takeover, and at worst one `UNKNOWN`.
- **The count of log segments** was worse, and not known. It lasts for the partition's life, so 30 MB a second to one partition with segments of 32 KiB uses it up in 54 days.
  An heir ordered inherited records by it, and so served an old value if the log spanned the wrap. Slots are now compared only by their distance from the chain's first.
- **The rest.** An epoch needs 136 years at one move of the same partition a second. A worker's ticks wrap after 13 years and are compared by difference. Verbs' tags are reused slots.
  Generations, versions, and the memory node's positions have 64 bits or more.
- **Tests.** `counters::` in the store's tests starts each counter 8 below its limit, through `hooks::first_count`. Without the fixes an heir returned an old value, and an owner went on past its last number.
  Every run of the simulator starts the count of log segments there too. No real process was run near either limit.
