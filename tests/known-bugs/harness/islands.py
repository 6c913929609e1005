"""A fleet in which some compute nodes can lose the clients' network and keep the pool's. It needs `unshare("--net")`."""

import shutil

from harness.fleet import Fleet
from harness.network import free_address


class Islands(Fleet):
    """The packet filter knows a compute node's connections by its group id, which is its port."""

    def __init__(self, lab, **settings):
        lab.run("ip", "link", "set", "lo", "up")
        lab.run("nft", "add table inet cut; add chain inet cut out { type filter hook output priority 0; }")
        super().__init__(lab, **settings)

    def node(self, words, listen):
        node = super().node(words, listen)
        if words[0] == "compute":
            node.command[:0] = [shutil.which("setpriv"), "--regid", str(listen[1]), "--clear-groups"]
        return node

    def maroon(self, *addresses):
        """The nodes that listen there reach the pool and each other. They reach no other node, and nobody else them."""
        island = "{" + ",".join(str(port) for _, port in addresses) + "}"
        pool = "{" + ",".join(str(node.listen[1]) for node in self.memory) + "}"
        rules = [
            f"meta skgid {island} tcp dport {island} accept",
            f"meta skgid {island} tcp sport {island} accept",
            f"meta skgid {island} tcp dport != {pool} drop",
            f"tcp dport {island} drop",
        ]
        self.lab.run("nft", "; ".join(f"add rule inet cut out {rule}" for rule in rules))

    def join_marooned(self, count):
        """Starts nodes on one island. The load is not told of them."""
        addresses = [free_address() for _ in range(count)]
        self.maroon(*addresses)
        nodes = [self.join(address) for address in addresses]
        self.leaving += nodes
        self.publish()
        return nodes
