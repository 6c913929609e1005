"""A pool is filled until OOM, and a large value is deleted. The largest value that then fits is put, and is deleted and put again a few times.

Right: what fitted fits again within 10 s. The control puts back a value of half the size.
"""

import itertools
import time

from harness.checks import judge, now
from harness.cluster import Cluster
from harness.protocol import Pinned
from harness.script import main


def case(lab, control):
    site = Cluster(lab, compute=0, mib=8, partitions=1, init_args=["--segment-size", "32KiB"])
    site.start_compute(1)
    client = Pinned(site.compute[0].any_key)

    def is_taken(key, size, seconds):
        deadline = now() + seconds
        while client.ask([("SET", key, bytes(size))]) != ["OK"]:
            if now() > deadline:
                return False
            time.sleep(0.1)
        return True

    is_taken("large", 500_000, 10)
    fillers = (f"filler:{n}" for n in itertools.count())
    while is_taken(next(fillers), 4000, 3):
        pass
    client.ask([("DEL", "large")])
    largest = next(size for size in range(580_000, 0, -10_000) if is_taken("large", size, 1.5))
    size, turns = largest // 2 if control else largest, 0
    while turns < 8 and client.ask([("DEL", "large")]) == [1] and is_taken("large", size, 10):
        turns += 1
    return judge(turns == 8, f"{largest} bytes fitted, and {size} fitted again {turns} times of 8")


main(case)
