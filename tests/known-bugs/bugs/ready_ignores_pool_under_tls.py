"""A pool with TLS, whose certificate names the host in --pool. A memory node listens on 0.0.0.0, as the systemd unit has it, and
is given --tls-ca. It restarts while another is down, so that the pool can spare none.

Right: its /ready fails. --control has it listen on the address that the certificate names.
"""

import contextlib
import urllib.request

from harness.checks import Failure, check, judge, wait_for
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.node import Node
from harness.script import main


def case(lab, control):
    cluster, metrics, secret = Cluster(lab, compute=0, mib=32, tls=True), text(free_address()), lab.folder / "secret"
    secret.write_text("a long and random secret\n")
    cluster.trust += ["--secret-file", str(secret)]
    for node in cluster.memory:
        node.kill()
        node.command += cluster.trust
        node.start()
    cluster.add()
    cluster.settle()

    cluster.memory[1].kill()
    node = cluster.memory[0]
    node.kill()
    listen = node.listen if control else ("0.0.0.0", node.listen[1])
    restarted = Node([*node.command, "--metrics-listen", metrics], node.log, listen, listen)
    lab.cleanup.callback(restarted.kill)
    restarted.start()
    took, opener = None, urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(Failure):
        took = wait_for(lambda: opener.open(f"http://{metrics}/ready", timeout=2), "ready", 5)
    check(restarted.running() and not cluster.status()["safe_to_stop_a_memory_node"], "the pool can spare no node")
    why = [line for line in node.log.read_text().splitlines() if "/ready does not wait" in line]
    return judge(took is None, f"/ready {'failed for 5 s' if took is None else f'passed after {took:.1f} s'} {why}")


main(case)
