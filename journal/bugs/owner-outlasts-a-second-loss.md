# An owner outlasted the second `accept-loss` of its member

- **Found by** the load `losses` with one copy: `check` named the same member again after `accept-loss` had exited 0. It showed in 1 of about 40 losses here.
- **Wrong guess.** A paused rival command, which had been there each time. Ten losses with such a rival showed nothing. What the failing round had was that its member had been lost before.
- **Cause.** The command raises a partition's epoch by 65,536 above the highest that it can find, to depose owners that the lost seat had known. The second loss erased the first one's leap, so it chose about the same epoch again. The running owner
  outranked it, and wrote back a root that pointed into the lost history.
- **Fix.** The epoch also starts above 2^23 for each earlier loss of that member, which the directory counts on the other members.
- **Not chosen.** Deposing an owner when it hears of the new incarnation. Its epoch would still be the higher, and that is what entitles it to free segments.
- **Test.** `an_owner_does_not_outlast_a_second_loss_of_its_only_seat`, in which the owner never left without the fix.
