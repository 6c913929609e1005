"""Database 1 is in use. Two of three disks are lost, the loss is accepted, and database 1 gets 100 keys.

Right: in database 0, DBSIZE agrees with KEYS. --control: one disk is lost, and repaired.
"""

import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=2, mib=48, partitions=8)
    with Connection(cluster.start_gateway().address, 20) as client:
        client.pipeline([("SELECT", 1), ("SET", "a", 1)])
        lost = cluster.memory[:1] if control else cluster.memory[1:]
        for node in lost:
            node.kill()
        for node in lost:
            node.replace_disk(None)
            node.start()
            node.wait_listening()
        time.sleep(2)
        for member in () if control else ("1", "2"):
            cluster.tool("accept-loss", "--member", member)
        cluster.tool("repair")
        time.sleep(2)
        client.pipeline([("SELECT", 1), *[("SET", key, 1) for key in range(100)], ("SELECT", 0)])
        size, keys = client.call("DBSIZE"), client.call("KEYS", "*")
    return judge(size == len(keys), f"database 0 has {len(keys)} keys, and DBSIZE {size}")


main(case)
