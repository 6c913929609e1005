# Moving a seat

A root names three seats. Swapping one makes two majorities that need not meet: the old seat with one that stays, and the new seat with the other. 0.3.0 kept them
apart by trusting the new seat only once both that stay had the new root. So one death in between stopped the partition (B4).

| Option | Verdict |
|---|---|
| Move only while both others answer | It narrows the window to one write, and does not close it. |
| Name four seats for a while | Sound, but the root has room for three. |
| Trust the new seat first | Two majorities. The sabotage `C13.primed` does this, and loses a write at its second seed. |
| Count the old and the new seat as one | Chosen. |

The new seat is first given the present root, which does not name it. That records which seat it follows, and that it has had no vote in this boot. An heir that holds
both, and one more, has a majority of the old three and of the new. The new seat gets a vote of its own once two of the old three, the leaving one included, have the
owner's root that names it. A seat is trusted only if its own root names it, so nothing stored has changed.

Only the last option was built; the first two were rejected on paper. The drill `loss-in-a-move` passed 1,500 seeds. The exhaustive model does not cover moves.
