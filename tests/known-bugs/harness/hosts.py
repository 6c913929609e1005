"""A pool whose memory nodes are on several loopback hosts."""

from harness.network import free_address, text
from harness.tools import Pool


class Hosts(Pool):
    """Host N is 127.0.0.N."""

    def __init__(self, lab, hosts, mib=32, init_args=()):
        self.lab, self.mib, self.tls, self.trust, self.identity = lab, mib, None, [], []
        self.compute, self.memory = [], []
        self.memory += [self.spare_on(host) for host in hosts]
        self.tool("init", "--partitions", "16", *init_args)
        self.start_compute()

    def spare_on(self, host):
        return self.spare(free_address(f"127.0.0.{host}"))

    def start_compute(self):
        self.add()
        self.add()
        self.settle()

    def grow(self, host, *words):
        """Returns what `add-memory` said."""
        node = self.spare_on(host)
        said = self.tool("add-memory", "--address", text(node.listen), *words)
        self.memory.append(node)
        return said
