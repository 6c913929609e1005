"""After a power cut, memory node 0 comes back on a snapshot, and node 1 is late. The operator runs `repair --lost 1`.
Node 1 then comes back with its disk, which has every write.

Right: the command is refused, as it is without the power cut, and every key is right. --control does not run it.
"""

import time

from harness.checks import judge
from harness.clients import Client
from harness.hosts import Hosts
from harness.node import kill_together
from harness.script import main


def case(lab, control):
    pool = Hosts(lab, [1, 2, 3], 16)
    values, (old, late, third) = pool.fill(4000), pool.memory
    time.sleep(1)
    copy = old.copy_disk()
    time.sleep(1)
    pool.await_safe()
    later = {key: b"later " + value for key, value in list(values.items())[::3]}
    Client(pool).load(later)
    values |= later

    kill_together(pool.compute + pool.memory)
    pool.compute.clear()
    old.replace_disk(copy)
    pool.boot(old)
    pool.boot(third)
    pool.add()
    pool.add()
    time.sleep(2)
    said = "it was not run"
    if not control:
        status = pool.do("repair", "--lost", 1, "--wait", "1s", seconds=6)
        said = f"`repair --lost 1` {'gave the node up' if 'is lost' in pool.output else 'refused'} (status {status})"
    pool.boot(late)
    time.sleep(1)
    counts = pool.read(values, 4)
    checked = pool.do("check")
    return judge(counts["right"] == len(values), f"{said}, `check` exits {checked}, and the keys are {dict(counts)}")


main(case)
