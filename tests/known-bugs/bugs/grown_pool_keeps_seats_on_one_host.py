"""A pool of three memory nodes on one host gains three more hosts. `repair` exits 0, and `status` is safe. The first host dies.
With --zones, a pool in zones x, x, y, y gains two nodes in z, and x dies.

Right: `status` warns, or every key is served. --control kills the last host, or z, instead.
"""

import sys
import time

from harness.checks import expect, judge
from harness.hosts import Hosts
from harness.script import main


def case(lab, control):
    if "--zones" in sys.argv:
        pool = Hosts(lab, [1, 2, 3, 4], init_args=("--zones", "x,x,y,y"))
        added, words, doomed = [5, 6], ["--zone", "z"], [4, 5] if control else [0, 1]
    else:
        pool = Hosts(lab, [1, 1, 1])
        added, words, doomed = [2, 3, 4], [], [5] if control else [0, 1, 2]
    values = pool.fill(3000)
    for host in added:
        pool.grow(host, *words)
    pool.stop_compute()
    pool.start_compute()
    time.sleep(3)
    expect(pool.do("repair"), 0, "repair")
    if warning := pool.status().get("host_warning"):
        return f"status warned: {warning}"
    pool.await_safe()
    for member in doomed:
        pool.destroy(pool.memory[member])
    time.sleep(1)
    right = pool.read(values, 6)["right"]
    return judge(right == len(values), f"status was safe, and {right} of {len(values)} keys are served")


main(case)
