"""A default blocking redis-rs client sends single commands. One node of three is killed, or with --leave leaves while the
client is idle. With --pipelined the client has also sent one pipeline at the start, and two nodes join afterwards.

Right: 6 s later its single commands succeed, at least from the third round on. --control: no node goes.
--one-node: it sends only the keys of the node that goes.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.libraries import rust_driver
from harness.network import text
from harness.script import main


def case(lab, control):
    program, cluster = str(Path(rust_driver()).with_name("redis-rs-steps")), Cluster(lab)
    time.sleep(5)
    client = lab.spawn(
        program, text(cluster.entrance(cluster.compute[0].address)), stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )

    def failures(step):
        print(step, file=client.stdin, flush=True)
        return int(client.stdout.readline())

    singles = "singles"
    if "--one-node" in sys.argv:
        singles = " ".join(cluster.keys_on(cluster.compute[1], 100))
    expect(failures("pipe" if "--pipelined" in sys.argv else "singles"), 0, "failures at the start")
    if not control:
        cluster.compute[1].signal(signal.SIGTERM if "--leave" in sys.argv else signal.SIGKILL)
        cluster.compute[1].process.wait(60)
    if "--pipelined" in sys.argv:
        cluster.add(), cluster.add()
    time.sleep(6)
    rounds = [failures(singles) for _ in range(6)]
    return judge(not any(rounds[2:]), f"in rounds of 100 single commands, these many failed: {rounds}")


main(case)
