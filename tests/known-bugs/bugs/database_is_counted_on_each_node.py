"""Database 1 has 100 keys. A nameless cluster client selects it on each of three nodes, and adds up `DBSIZE`.

Right: 100. --control uses database 0.
"""

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster, select = Cluster(lab, mib=32), ("SELECT", 0 if control else 1)
    replies = Connection(cluster.compute[0].any_key).pipeline([select, *[("SET", key, 1) for key in range(100)]])
    expect(set(replies), {"OK"}, "the writes")
    total = sum(Connection(node.listen).pipeline([select, ("DBSIZE",)])[1] for node in cluster.compute)
    return judge(total == 100, f"{total} keys were counted")


main(case)
