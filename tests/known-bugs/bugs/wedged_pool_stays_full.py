"""OLD_BINARY, which is 65813d0e, fills a pool with small lists and pops until that has used up the reserve.
New compute nodes take over.

Right: a hundred `DEL`s work, then `FLUSHALL`, and then a put. --down kills a memory node first, and --flush sends no `DEL`.
--control pops nothing.
"""

import os
import sys

from harness.checks import check, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main


def wedge(client, control):
    lists, popped = 0, 0
    while not any(
        str(reply).startswith("OOM")
        for reply in client.pipeline([("RPUSH", lists + it, *["x" * 170] * 40) for it in range(20)])
    ):
        lists += 20
    for at_once in [] if control else [20, 20, 20, 4, 4, 4, 1, 1, 1, 1]:
        while popped < lists:
            replies, popped = client.pipeline([("LPOP", popped + it) for it in range(at_once)]), popped + at_once
            if all(isinstance(reply, Error) for reply in replies):
                break
    check(popped < lists, "no pop was refused")


def case(lab, control):
    check("OLD_BINARY" in os.environ, "this needs OLD_BINARY")
    new, lab.binary = lab.binary, os.environ["OLD_BINARY"]
    cluster = Cluster(lab, compute=2, mib=16, partitions=None)
    wedge(Connection(cluster.start_gateway().listen, 30), control)
    while cluster.compute:
        cluster.compute.pop().kill()
    lab.binary = new
    cluster.start_compute(2)
    client = Connection(cluster.start_gateway().listen, 30)
    if "--down" in sys.argv:
        cluster.memory[0].kill()
    for command in [*[("DEL", key) for key in range(0 if "--flush" in sys.argv else 100)], ("FLUSHALL",)]:
        reply = client.call(*command)
        judge(reply in (1, "OK"), f"{command} got {reply}")
    deadline = now() + 10
    while (reply := client.call("SET", "new", "v" * 200_000)) != "OK" and now() < deadline:
        pass
    return judge(reply == "OK", f"after the flush, SET got {reply}")


main(case)
