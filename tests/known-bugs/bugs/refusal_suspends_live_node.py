"""A firewall refuses one compute node's connections to memory node 0, which runs throughout. A second later memory node 1 dies.
Then the firewall is opened, and that compute node is killed. The other two have reached nodes 0 and 2 all along.

Right: 3 s later, every key can be read. With --control the firewall drops packets instead of refusing them.
With --all it stands before every compute node, for 0.3 s, and none is killed.
"""

import sys
import time

from harness.checks import judge
from harness.clients import Client, named_values
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main, unshare


class Filtered(Cluster):
    def node(self, words, listen):
        node = super().node(words, listen)
        if words[0] == "compute":
            node.command[:0] = ["/usr/bin/setpriv", "--regid", str(listen[1]), "--clear-groups"]
        return node


def case(lab, control):
    lab.run("ip", "link", "set", "lo", "up")
    lab.run("nft", "add table inet cut; add chain inet cut out { type filter hook output priority 0; }")
    cluster, is_all = Filtered(lab, mib=32, partitions=16), "--all" in sys.argv
    (first, second, _), (victim, other, _) = cluster.memory, cluster.compute
    keys = cluster.keys_on(victim, 3)
    Client(cluster).load(dict.fromkeys(keys, b"value") | named_values("more", 300))
    how = "drop" if control else "reject with tcp reset"
    for node in cluster.compute if is_all else [victim]:
        lab.run("nft", f"add rule inet cut out meta skgid {node.listen[1]} tcp dport {first.listen[1]} {how}")
    time.sleep(0.3 if is_all else 1)
    second.kill()
    lab.run("nft", "flush chain inet cut out")
    if not is_all:
        victim.kill()
    time.sleep(3)

    def read(key):
        with Connection(other.any_key, 10) as connection:
            return connection.call("GET", key)

    errors = [reply for reply in map(read, keys) if isinstance(reply, Error)]
    return judge(not errors, f"{len(errors)} of the {len(keys)} keys that were tried gave errors {errors[:1]}")


unshare("--net")
main(case)
