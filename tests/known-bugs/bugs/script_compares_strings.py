"""A script that compares strings of 10 MB holds its thread, and the node's keys are taken over.

At 10 MB one comparison takes about as long as an heir waits, so after three tries the strings have 30 MB.

Right outcome: whatever the script's reply, no partition is taken over from the live node.
--control compares strings of 1 KB for as long.
"""

import contextlib
import time

from harness.checks import Crew, judge
from harness.cluster import Cluster
from harness.protocol import Connection, Pinned
from harness.script import main

SCRIPT = "local a = string.rep('\\0', ARGV[1]) for i = 1, 1e9 do local _ = a < a end"


@contextlib.contextmanager
def light_load(cluster):
    """Reads keys of every node, a few hundred times a second. An idle node is given longer before it is replaced."""
    client, reads = Pinned(cluster.compute[-1].any_key), [("GET", f"load:{n}") for n in range(20)]
    with Crew() as crew:
        crew.repeat(lambda: client.ask(reads), 0.01)
        time.sleep(1)
        yield


def case(lab, control):
    cluster, replies = Cluster(lab, compute=3), []
    before = cluster.reading("takeovers")
    with light_load(cluster):
        while len(replies) < 10 and cluster.reading("takeovers") == before:
            replies.append("a closed connection")
            with contextlib.suppress(OSError), Connection(cluster.owner("key").listen, 20) as connection:
                replies[-1] = connection.call(
                    "EVAL", SCRIPT, 1, "key", 1000 if control else [10**7, 3 * 10**7][len(replies) > 3]
                )
            time.sleep(0.3)
    taken = cluster.reading("takeovers") - before
    return judge(
        not taken, f"{taken} partitions were taken over after {len(replies)} scripts; the last got {replies[-1]!r}"
    )


main(case)
