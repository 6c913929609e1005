"""All three memory nodes move at once, by the manual: `move-memory` for each, then a corrected --pool and restarted compute nodes.
Later the compute nodes start while memory node 1 is down. It returns with its disk, and 10 s after that node 2 is stopped.

Right: every key is served. --control corrects --pool before `move-memory`.
"""

import time

from harness.checks import expect, judge
from harness.hosts import Hosts
from harness.network import free_address, text
from harness.script import main


def case(lab, control):
    pool = Hosts(lab, [1, 2, 3])
    values = pool.fill(1000)
    pool.await_safe()
    former = [] if control else ["--pool", ",".join(text(node.listen) for node in pool.memory)]
    for host, node in enumerate(pool.memory, 11):
        node.kill()
        node.listen = free_address(f"127.0.0.{host}")
        pool.boot(node)
    for node in pool.memory:
        expect(pool.do("move-memory", "--address", node, *former), 0, "move-memory")
    pool.stop_compute()
    pool.start_compute()
    pool.await_safe()

    pool.memory[1].kill()
    pool.stop_compute()
    pool.add()
    pool.add()
    time.sleep(2)
    expect(pool.read(values)["right"], len(values), "keys that are served without node 1")
    pool.boot(pool.memory[1])
    time.sleep(10)
    status = pool.brief()
    pool.memory[2].kill()
    served = pool.read(values, 8)["right"]
    return judge(
        served == len(values), f"with all up: {status}. Without node 2, {served} of {len(values)} keys were served"
    )


main(case)
