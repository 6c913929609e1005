"""A hash's field is given a value of 4 MiB. Another gets one of 8 bytes less, and then a deadline.

Right: all three work, since a value may have 4 MiB. --control makes both values 12 bytes shorter than that.
"""

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

LIMIT = 4 << 20


def case(lab, control):
    client = Connection(Cluster(lab, compute=1, partitions=8).compute[0].any_key)
    first, second = (LIMIT - 12, LIMIT - 12) if control else (LIMIT, LIMIT - 8)
    replies = [
        client.call("HSET", "map", "first", b"v" * first),
        client.call("HSET", "map", "second", b"v" * second),
        client.call("HEXPIRE", "map", 60, "FIELDS", 1, "second"),
    ]
    return judge(replies == [1, 1, [1]], f"HSET, HSET and HEXPIRE got {replies}")


main(case)
