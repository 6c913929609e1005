"""B1046: runs `repair --after 10m --drain 2` on a pool of three memory nodes, which cannot spare one.

Right: the refused command changes nothing. --control leaves out --after.
"""

from harness.checks import check, judge
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, [1, 2, 3])
    status = pool.do("repair", *([] if control else ["--after", "10m"]), "--drain", "2", lines=0)
    check(status == 1, "the drain is refused")
    order = pool.look()["repair_after_seconds"]
    return judge(not order, f"after the refusal, repair_after_seconds is {order}")


main(case)
