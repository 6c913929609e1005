# The pace of moves, and levelling under overload

## The problem

[At full size](where-the-time-goes.md) the fleet made 350 to 500 moves a second ([B632](bugs/B632-moves-take-a-minute.md)), and an overloaded, uneven fleet made 22 in 46 s ([B631](bugs/B631-no-moves-under-overload.md)).
