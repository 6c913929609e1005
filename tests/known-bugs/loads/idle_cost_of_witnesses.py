"""Prints the share of a core that each of four idle compute nodes uses, with TLS. --control has none."""

import time
from pathlib import Path

from harness.cluster import Cluster
from harness.script import main


def seconds(node):
    return (
        sum(int(it.read_text().split()[0]) for it in Path(f"/proc/{node.process.pid}/task").glob("*/schedstat")) / 1e9
    )


def case(lab, control):
    cluster = Cluster(lab, compute=4, mib=32, tls=not control)
    time.sleep(4)
    before = {node: seconds(node) for node in cluster.compute}
    time.sleep(5)
    return ", ".join(f"{(seconds(node) - used) / 5:.1%}" for node, used in before.items())


main(case)
