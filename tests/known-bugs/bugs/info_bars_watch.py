"""A client that gives no library name sends `info` in lower case as it starts, as `valkey-cli` does for a piped script.
Two seconds later it watches a key on that connection.

Right: it is not ioredis, so it may watch. --control: it sends `INFO`.
"""

import time

from harness.checks import Bug
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    with Connection(Cluster(lab, compute=1).compute[0].any_key) as client:
        client.call("INFO" if control else "info")
        time.sleep(2)
        replies = client.pipeline([("watch", "k"), ("multi",), ("set", "k", 1), ("exec",)])
    if replies[-1] != ["OK"]:
        raise Bug(f"WATCH got: {replies[0]}")
    return "the transaction committed"


main(case)
