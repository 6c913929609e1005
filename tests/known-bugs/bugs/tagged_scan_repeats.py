"""On three nodes that have never restarted, redis-py's cluster client scans for each of twelve hash tags.

Right: it gets each key once. --control: its pattern has no hash tag.
"""

from redis import RedisCluster

from harness.checks import judge
from harness.cluster import Cluster
from harness.script import main

TAGS = "abcdefghijkl"


def case(lab, control):
    client = RedisCluster(*Cluster(lab, mib=48).compute[0].address)
    for tag in TAGS:
        client.set(f"{{{tag}}}:seat", 1)
    counts = [len(list(client.scan_iter(match=f"?{tag}?:*" if control else f"{{{tag}}}:*"))) for tag in TAGS]
    return judge(set(counts) == {1}, f"each tag has one key, and the scans gave {counts}")


main(case)
