"""A cluster with more settings, for faults of its compute nodes."""

import itertools
import json

from harness.checks import wait_for
from harness.cluster import Cluster
from harness.network import free_address, text


class Fleet(Cluster):
    def __init__(self, lab, compute=3, memory=3, mib=96, partitions=64, memory_args=(), init_args=(), compute_args=()):
        self.lab, self.tls, self.trust, self.identity = lab, None, [], []
        self.compute, self.memory, self.leaving, self.compute_args = [], [], [], list(compute_args)
        self.seeds = lab.folder / "seeds"
        for _ in range(memory):
            self.start_memory(mib, memory_args)
        self.pool = [node.listen for node in self.memory]
        self.tool("init", "--partitions", str(partitions), *init_args)
        for _ in range(compute):
            self.join()
        if compute:
            self.settle()

    def start_memory(self, mib, words=()):
        folder = self.lab.folder / f"disk-{next(self.lab.names)}"
        node = self.node(["memory", "--dir", str(folder), "--size", f"{mib}MiB", *words], free_address())
        node.start()
        self.memory.append(node)
        return node

    def restart_memory(self, node, words=None):
        """Stops it if it runs, and starts it on the same disk, with other settings if given."""
        node.kill()
        if words is not None:
            node.command[node.command.index("--size") + 2 :] = words
        node.start()

    def join(self, listen=None, advertise=None, pool=None, words=(), any_key=False):
        listen = listen or free_address()
        command = ["compute", "--pool", ",".join(map(text, pool or self.pool)), *self.compute_args, *words]
        command += [] if "--cache" in command else ["--cache", "8MiB"]
        command += ["--advertise", text(advertise)] if advertise else []
        port = free_address() if any_key else ("", 0)
        node = self.node(command + (["--any-key-listen", text(port)] if any_key else []), listen)
        node.address, node.any_key = advertise or listen, port
        node.start()
        self.compute.append(node)
        self.publish()
        return node

    def publish(self):
        """Tells the load which nodes run, as a name server would."""
        new = self.seeds.with_suffix(".new")
        new.write_text(json.dumps([(node.address, node.any_key) for node in self.live() if node not in self.leaving]))
        new.rename(self.seeds)

    def settle(self, seconds=40):
        threads = int(dict(itertools.pairwise(self.compute_args)).get("--threads", 1))

        def settled():
            first, *others = [self.slots(node) for node in self.live()]
            status = self.status()
            owners = len({address for _, _, address in first})
            enough = owners == min(len(self.live()) * threads, status["partitions"]["total"])
            return enough and all(it == first for it in others) and status["ok"] and not status["partitions"]["moving"]

        return wait_for(settled, "every live node has slots, and the same map", seconds)

    def share(self, node, asked=None):
        """How many slots the map gives it."""
        return sum(last - first + 1 for first, last, address in self.slots(asked) if address in node.addresses)

    def planner(self):
        """The running node that was last elected."""
        terms = [
            (int(line.split("term=")[1].split()[0]), n)
            for n, node in enumerate(self.compute)
            for line in node.log.read_text().splitlines()
            if "elected planner" in line
        ]
        return self.compute[max(terms)[1]]

    def logged(self, words, nodes=None):
        return sum(node.log.read_text().count(words) for node in nodes or self.compute)
