"""160 MB lie under one hash tag, on links of 100 Mbit, and a client reads. Nothing is wrong. The operator runs `repair`.

Right: it exits 0. --control gives the keys no hash tag. --drain drains a node instead, and --twice tries again after a failure.
"""

import sys

from harness.checks import Crew, judge, now
from harness.clients import Client
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, [1, 2, 3, 4], mib=256)
    values = pool.fill(16_000, "trip" if control else "{trips}", 10_000)
    for node in pool.memory:
        pool.await_safe(60)
        node.kill()
        node.command += ["--bandwidth", "100Mbit"]
        pool.boot(node)
    pool.await_safe(60)
    words = ["repair", "--drain", 3] if "--drain" in sys.argv else ["repair"]
    for _ in range(1 + ("--twice" in sys.argv)):
        client, keys, began = Client(pool), list(values)[:20], now()
        with Crew() as crew:
            crew.repeat(lambda: [client.call("GET", key) for key in keys], 0.005)
            if not (status := pool.do(*words, seconds=110)):
                break
    return judge(
        status == 0, f"exit {status} after {now() - began:.0f} s: {pool.output.splitlines()[-1]} {pool.brief()}"
    )


main(case)
