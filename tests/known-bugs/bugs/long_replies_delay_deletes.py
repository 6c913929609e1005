"""In a full pool, 16 clients of a gateway repeat a transaction that reads 200 KB and deletes a small key.

Right: another client's plain deletes work meanwhile. --control reads only the value's length.
"""

import itertools
import time
from functools import partial

from harness.checks import Crew, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=64, partitions=None)
    gateway = cluster.start_gateway().listen
    client, tags = Connection(cluster.compute[0].listen, 30), [f"{{{number}}}" for number in range(16)]
    for tag in tags:
        client.pipeline([("SET", tag, "v" * 200_000), *[("SET", f"{tag}{key}", 1) for key in range(1000)]])
    names, refusals = itertools.count(), 0
    while refusals < 20:
        replies = client.pipeline([("SET", next(names), "p" * 2000) for _ in range(40)])
        refusals += any(reply.startswith("OOM") for reply in replies)

    def transact(other, tag, keys):
        other.pipeline([("MULTI",), ("STRLEN" if control else "GET", tag), ("DEL", f"{tag}{next(keys)}"), ("EXEC",)])

    replies = set()
    with Crew() as crew:
        for tag in tags:
            crew.repeat(partial(transact, Connection(gateway, 30), tag, itertools.count()))
        for key in range(8):
            replies.add(Connection(gateway, 30).call("DEL", key))
            time.sleep(0.2)
    return judge(replies == {1}, f"DEL got {replies}")


main(case)
