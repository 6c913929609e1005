"""OLD_BINARY, which is 9493c1a, stores eight hashes of a megabyte. The pool is upgraded, and filled with strings.

Right: `HDEL` of one field works on each. --control has hashes of 50 KB.
"""

import itertools
import os

from harness.checks import check, expect, judge, wait_for
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    check("OLD_BINARY" in os.environ, "this needs OLD_BINARY")
    new, lab.binary, fields = lab.binary, os.environ["OLD_BINARY"], 500 if control else 10_000
    cluster = Cluster(lab, compute=0, mib=16, partitions=None)
    cluster.start_compute(1)
    words = [word for field in range(fields) for word in (field, "x" * 100)]
    for key in range(8):
        expect(cluster.ask(cluster.compute[0], "HSET", f"h{key}", *words), fields, "a new hash")
    cluster.compute.pop().drain()
    lab.binary = new
    for node in cluster.memory:
        node.drain()
        node.command[0] = new
        node.start()
    wait_for(lambda: cluster.attempt("migrate", "--rename", "rides").returncode == 0, "the pool is migrated", 30)
    cluster.compute_args += ["--pool-name", "rides"]
    cluster.start_compute(1)
    client, names, refusals = Connection(cluster.start_gateway().listen, 30), itertools.count(), 0
    while refusals < 10:
        replies = client.pipeline([("SET", f"s{next(names)}", "p" * 2000) for _ in range(100)])
        refusals += any(reply.startswith("OOM") for reply in replies)
    replies = {client.call("HDEL", f"h{key}", 7) for key in range(8)}
    return judge(replies == {1}, f"HDEL got {replies}")


main(case)
