"""go-redis scans each master and deletes what it lists there, with that node's client, beside four goroutines that read.
A node's client is a pool, so the DEL often takes another connection than the SCAN did. Nothing fails.

Right: every key is deleted, as with Valkey and 0.3.0. --control: nothing else uses the client, so each pool has one connection.
"""

import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.libraries import go_driver
from harness.network import text
from harness.protocol import Connection
from harness.script import main

KEYS = 2000


def case(lab, control):
    sweep = go_driver("sweep")
    cluster = Cluster(lab)
    time.sleep(12)  # The last node is still being given slots.
    with Connection(cluster.compute[0].any_key) as connection:
        connection.pipeline([("SET", f"old:{n}", "v") for n in range(KEYS)])
        error = lab.run(sweep, text(cluster.compute[0].address), "0" if control else "4").strip()
        left = connection.call("DBSIZE")
    return judge(left == 0, f"{left} of {KEYS} keys are left, and the program's error was {error}")


main(case)
