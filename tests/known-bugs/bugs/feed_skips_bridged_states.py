"""One client awaits each of its `INCR`s, while memory nodes stop for 40 ms in turn. `tenure changes` then prints the key.

Right: it prints every value that was acknowledged. --control gives the pool no room for bridges.
"""

import itertools
import json
import signal
import time

from harness.checks import Crew, judge
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    shape = {"partitions": 64, "init_args": ["--segment-size", "128KiB"]} if control else {"partitions": 4}
    cluster, url = Cluster(lab, compute=1, **shape), str(lab.folder / "archive")
    cluster.background("archive", url, "--cluster", text(cluster.compute[0].listen))
    client, values = Connection(cluster.compute[0].any_key), []
    time.sleep(4)
    since = str(int(time.time()))
    with Crew() as crew:
        crew.repeat(lambda: values.append(client.call("INCR", "key")), 0.002)
        for node in itertools.islice(itertools.cycle(cluster.memory), 15):
            time.sleep(0.2)
            node.freeze()
            time.sleep(0.04)
            node.signal(signal.SIGCONT)
    lines = map(
        json.loads, lab.run(lab.binary, "changes", "--from", url, "--since", since, "--until", "now").splitlines()
    )
    printed = [int(line["value"]) for line in lines if line["op"] == "set"]
    missing = set(values) - set(printed)
    bridged = cluster.reading("bridged_batches")
    return judge(not missing, f"{len(missing)} of {len(values)} values are missing, and {bridged} batches were bridged")


main(case)
