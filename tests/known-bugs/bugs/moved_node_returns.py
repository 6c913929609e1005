"""In a pool of one copy with its compute nodes stopped, a memory node is stopped, copied to another host, started there and named
by `move-memory`. The old host starts it again too. Then four compute nodes start, two with a --pool that is not yet corrected.

Right: the disk that was left behind is refused, and no acknowledged write is lost. --control leaves the old one stopped.
"""

import shutil
import time

from harness.checks import check, expect, judge
from harness.clients import ask_all
from harness.hosts import Hosts
from harness.network import free_address
from harness.script import main


def case(lab, control):
    pool = Hosts(lab, [1, 2, 3], 16, ["--copies", "1"])
    values, old = pool.fill(2000), pool.memory[1]
    pool.stop_compute()
    old.kill()
    new = pool.spare(free_address("127.0.0.4"), shutil.copytree(old.disk, old.disk.with_suffix(".moved")))
    expect(pool.do("move-memory", "--address", new, lines=1), 0, "the move")
    if not control:
        pool.boot(old)
    time.sleep(3)
    for pool.memory[1] in (old, new, old, new):
        pool.add()

    later = {key: b"later " + value for key, value in values.items()}
    acknowledged = ask_all(pool, {key: ("SET", key, value) for key, value in later.items()}, 6)
    check(acknowledged, "no write was acknowledged")
    time.sleep(2)
    pool.stop_compute()
    old.kill()
    pool.add()
    time.sleep(1)
    counts = pool.read({key: later[key] for key in acknowledged}, 4)
    checked = pool.do("check", lines=1)
    seen = f"of {len(acknowledged)} acknowledged writes, {dict(counts)}; `check` exits {checked}"
    return judge(counts["right"] == len(acknowledged), seen)


main(case)
