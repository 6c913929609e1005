"""Runs a copy of a memory node beside it, and splits the compute nodes, so that each side has one of the two and another seat.

Each memory node is reached only through proxies, so no compute node can see that there are two. Keys may wait, but the audit
must find no wrong answer. Writes that only the copy took leave the original as an old disk.
"""

import random
import time

from harness.audit import audited
from harness.checks import judge
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.script import main


class Hidden(Cluster):
    def init(self, *words):
        proxies = [self.lab.proxy(node.listen) for node in self.memory]
        pool = ",".join(text(proxy.address) for proxy in proxies)
        said = self.lab.run(self.lab.binary, "init", *words, "--pool", pool)
        for proxy in proxies:
            proxy.target = NOWHERE
        return said


NOWHERE = free_address()


def lead(node, targets):
    for proxy, target in zip(node.proxies, targets):
        if proxy.target != target:
            proxy.target = target
            proxy.sever()


def case(lab, _):
    cluster, rng = Hidden(lab, compute=0, mib=96, partitions=8), random.Random()
    left, right = nodes = [cluster.add(proxied=True, cache="1MiB") for _ in range(2)]
    cluster.settle()
    original, first, second = rng.sample(range(3), 3)
    whole, source = [node.listen for node in cluster.memory], cluster.memory[original]
    with audited(lab, nodes, 25, "--outages", "--pause", "10ms"):
        time.sleep(2)
        twin = cluster.node(["memory", "--dir", str(source.copy_disk()), "--size", "96MiB"], free_address())
        twin.start()
        if rng.random() < 0.5:
            source.kill()
            source.start()
        time.sleep(rng.uniform(0, 1))
        with_twin = [twin.listen if n == original else address for n, address in enumerate(whole)]
        lead(right, with_twin)
        # Each side vouches for its own, also for partitions that the other then takes.
        for node in rng.sample(nodes, 2):
            time.sleep(1.5)
            node.kill()
            time.sleep(1.5)
            node.start()
        time.sleep(2)
        lead(left, [NOWHERE if n == second else address for n, address in enumerate(whole)])
        lead(right, [NOWHERE if n == first else address for n, address in enumerate(with_twin)])
        time.sleep(8)
        twin.kill()
        for node in nodes:
            lead(node, whole)
    cluster.tool("repair")
    return judge("sound" in cluster.tool("check"), "the pool was checked")


main(case)
