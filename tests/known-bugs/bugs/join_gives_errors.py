"""node-redis, with its defaults, sends pipelines of two INCRs on one hash tag (`multi()...execAsPipeline()`) while nodes
join. With --short each has one command. With --auto-pipelining the client is ioredis with `enableAutoPipelining`, and
sends single commands.

Right: "joins and leaves give these libraries no errors". --control leaves out the joins.

Valkey Cluster gives the same errors with --short and --auto-pipelining:
python3 -m loads.on_valkey valkey-server join_gives_errors --short
"""

import json
import sys
import time
from collections import Counter

from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import DRIVERS, node_program
from harness.network import text
from harness.script import main

JOINS = 6


def case(lab, control):
    library, pattern = ("ioredis-auto", "together") if "--auto-pipelining" in sys.argv else ("node-redis", "pipeline")
    pattern = "short" if "--short" in sys.argv else pattern
    cluster, seen = Cluster(lab, compute=2), Counter()
    time.sleep(2)
    source, seed = (DRIVERS / "counters.mjs").read_text(), text(cluster.entrance(cluster.compute[0].address))
    applications = [
        node_program(lab, source, library, "default", seed, ",".join([pattern] * 16), str(n)) for n in range(2)
    ]
    for application in applications:
        application.stdout.readline()
    for join in range(JOINS):
        if not control:
            cluster.add()
        time.sleep(4)
        for application in applications:
            print(file=application.stdin, flush=True)
            seen.update(json.loads(application.stdout.readline()))
        if set(seen) != {"done"}:
            raise Bug(f"after {join + 1} joins, {library}'s application had seen {dict(seen)}")
    return f"{library}'s application saw {dict(seen)}"


if __name__ == "__main__":
    main(case)
