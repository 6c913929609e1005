"""B640: an owner dies while a second's first batch is bridged, and a running archiver cannot cover the next second.

A memory node stops just before a second begins, and the owner is killed 25 ms into it. That is tried on each memory node twice.
Right: a rewind can go to every second. The control stops no memory node.
"""

import contextlib
import signal
import time

from harness.checks import Crew, judge
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster = Cluster(lab, compute=0, partitions=4)
    cluster.start_compute(2)
    url, nodes = str(lab.folder / "archive"), ["--cluster", ",".join(text(node.listen) for node in cluster.compute)]
    cluster.background("archive", url, *nodes)

    def write(node):
        with contextlib.suppress(OSError), Connection(node.any_key) as connection:
            for _ in range(100):
                connection.call("INCR", "count")

    with Crew() as crew:
        for node in cluster.compute:
            crew.repeat(lambda node=node: write(node), 0.005)
        time.sleep(4)
        began = int(time.time())
        for member in cluster.memory * 2:
            owner = cluster.owner("count")
            time.sleep((0.99 - time.time()) % 1)
            member.signal(signal.SIGCONT if control else signal.SIGSTOP)
            time.sleep(0.035)
            owner.kill()
            member.signal(signal.SIGCONT)
            time.sleep(2)
            owner.start()
            owner.wait_listening()
            cluster.settle()
            time.sleep(2)
    rewind = [lab.binary, "rewind", "--from", url, "--match", "count", "--dry-run", *nodes, "--to"]
    tries = [lab.attempt(*rewind, str(second)) for second in range(began, int(time.time()) - 1)]
    refusals = [done.stderr for done in tries if done.returncode]
    judge(not refusals, f"{len(refusals)} of {len(tries)} seconds were refused: {refusals[:1]}")
    return f"all {len(tries)} seconds are covered"


main(case)
