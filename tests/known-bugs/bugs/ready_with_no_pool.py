"""With two of three memory nodes down no key is served, but compute nodes and gateways pass `/ready`, and count no
partition as unserved. So the alert `TenureSlotsUnserved` stays quiet.

Right: within 20 s, `/ready` fails or keys are served. --control kills one memory node. --freeze stops them instead.
"""

import re
import sys
import time
import urllib.error
import urllib.request

from harness.checks import judge, wait_for
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.protocol import Pinned
from harness.script import main


def fetch(address, path):
    """The status and the body."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{text(address)}{path}", timeout=2) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return 0, ""


def case(lab, control):
    cluster, probes = Cluster(lab, compute=0, memory=[1, 2, 3], mib=48, partitions=8), [free_address() for _ in range(3)]
    for probe in probes[:2]:
        cluster.join(words=["--metrics-listen", text(probe)])
    cluster.settle(30)
    gateway = cluster.node(["gateway", "--cluster", text(cluster.compute[0].address), "--metrics-listen", text(probes[2])], free_address())
    gateway.start()
    wait_for(lambda: all(fetch(probe, "/ready")[0] == 200 for probe in probes), "all are ready")
    for node in cluster.memory[: 1 if control else 2]:
        node.freeze() if "--freeze" in sys.argv else node.kill()
    time.sleep(20)
    replies = Pinned(gateway.listen, 20).ask([("GET", f"key:{n}") for n in range(50)])
    ready = [fetch(probe, "/ready")[0] for probe in probes]
    unserved = [re.findall(r"^tenure_partitions_unserved\S* (\S+)", fetch(probe, "/metrics")[1], re.M) for probe in probes]
    served = replies.count(None)
    seen = f"after 20 s, {served} of 50 keys are served; /ready of two nodes and a gateway gives {ready}; partitions_unserved is {unserved}"
    return judge(served == 50 or 200 not in ready, seen)


main(case)
