"""Four default node-redis clients, in RESP3 on IPv4, send commands and transactions. Up to 8 times, two nodes join while two
others leave, as in a rolling update. The pool is 10 ms away, so that requests are nearly always in flight.

Right: "joins and leaves give these libraries no errors". --control: no node joins or leaves.

Valkey Cluster gives the same error: python3 -m loads.on_valkey valkey-server overlapping_leave_fails_node_redis
"""

import json
import signal
import time
from collections import Counter

from harness.checks import judge
from harness.cluster import Cluster
from harness.libraries import DRIVERS, node_program
from harness.network import text
from harness.script import main

ROUNDS = 8


def case(lab, control):
    cluster, seen = Cluster(lab, compute=4), Counter()
    for node in cluster.memory:
        node.kill()
        node.command += ["--delay", "10ms"]
        node.start()
        time.sleep(1.5)
    source, seed = (DRIVERS / "counters.mjs").read_text(), text(cluster.compute[0].address)
    patterns = ",".join(["command", "multi"] * 8)
    applications = [node_program(lab, source, "node-redis", "default", seed, patterns, str(n)) for n in range(4)]
    for application in applications:
        application.stdout.readline()
    staying = cluster.compute[1:]
    for rounds in range(1, ROUNDS + 1):
        for _ in range(0 if control else 2):
            staying.append(cluster.add())
            time.sleep(0.3)
            staying.pop(0).signal(signal.SIGTERM)
            time.sleep(0.2)
        time.sleep(3)
        for application in applications:
            print(file=application.stdin, flush=True)
            seen.update(json.loads(application.stdout.readline()))
        judge(set(seen) == {"done"}, f"after {rounds} rounds, the applications had seen {dict(seen)}")
    return f"the applications saw {dict(seen)}"


main(case)
