"""A pool of one copy has two memory nodes. A third dies during `add-memory`, so the operator adds two others, and runs
`migrate --copies 2`.

Right: the migration succeeds. --control never begins to add the node that dies.
"""

import time

from harness.checks import check, judge
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, [1, 2], init_args=("--copies", "1"))
    pool.fill(1000)
    if not control:
        node = pool.spare_on(3)
        node.kill()
        node.command += ["--delay", "100ms"]
        pool.boot(node)
        adding = pool.begin("add-memory", "--address", node, "--wait", "1s")
        time.sleep(1)
        node.kill()
        check(pool.end(adding), "add-memory ended too soon")
    pool.grow(4)
    pool.grow(5)
    status = pool.brief()
    pool.stop_compute()
    return judge(pool.do("migrate", "--copies", 2) == 0, f"{status}; {pool.output}")


main(case)
