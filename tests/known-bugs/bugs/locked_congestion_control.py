"""The route to the nodes fixes the congestion control, so the kernel refuses them Reno.

Right: a cluster starts and serves all the same. --control: the route only prefers its algorithm. It needs root.
"""

from harness.checks import Bug, Failure
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main, unshare


def case(lab, control):
    lab.run("ip", "link", "set", "lo", "up")
    route = f"route replace local 127.0.0.1 dev lo table local congctl {'' if control else 'lock'} cubic"
    lab.run("ip", *route.split())
    try:
        cluster = Cluster(lab, compute=1)
    except Failure as failure:
        if "not permitted" in str(failure):
            raise Bug("a connection was not permitted") from failure
        raise
    with Connection(cluster.compute[0].any_key) as client:
        return f"SET gave {client.call('SET', 'k', 'v')}"


unshare("--net")
main(case)
