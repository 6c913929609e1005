"""One of five memory nodes is being drained. Just after the drain has begun another is killed, and 5 s later a third restarts.

Right: every key is served within 6 s, as it is with no drain (--control). With --alone there is one compute node.
"""

import sys
import time

from harness.checks import judge
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, range(1, 6))
    if "--alone" in sys.argv:
        pool.live()[0].kill()
    values = pool.fill(3000)
    pool.await_safe()
    if not control:
        pool.begin("repair", "--drain", 1, "--log", "off").stdout.readline()
    pool.memory[2].kill()
    time.sleep(5)
    pool.memory[3].kill()
    pool.boot(pool.memory[3])
    time.sleep(1)
    during, status = pool.read(values, 5), pool.brief()
    pool.boot(pool.memory[2])
    after = pool.read(values)
    return judge(
        during["right"] == len(values),
        f"{during['right']} of {len(values)} keys were served, and {after['right']} once the second was back; {status}",
    )


main(case)
