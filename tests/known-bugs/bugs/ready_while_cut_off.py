"""A memory node restarts while its host is cut off from the network, as a new pod is until its routes and names work. Compute
nodes are running. A probe on its own host asks for `/ready`, and as soon as that passes, the next memory node is stopped.

Right: `/ready` does not pass until the pool can spare a memory node. --control cuts only the way in, so that the node still
reaches the others. With --silent, connections hang instead of being refused.
"""

import signal
import sys
import time
import urllib.request

from harness.checks import judge, now
from harness.network import free_address, text
from harness.script import main
from harness.tools import Pool


class Routed(Pool):
    """The directory lists proxies, by which memory nodes reach each other. Each compute node has proxies of its own."""

    def __init__(self, lab):
        self.lab, self.mib, self.tls, self.trust, self.identity = lab, 32, None, [], []
        self.compute, self.memory = [], []
        self.memory += [self.spare() for _ in range(3)]
        self.routes = [lab.proxy(node.listen) for node in self.memory]
        lab.run(lab.binary, "init", "--partitions", "16", "--pool", ",".join(text(it.address) for it in self.routes))
        self.add(proxied=True)
        self.add(proxied=True)
        self.settle()


def is_ready(address):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open(f"http://{text(address)}/ready", timeout=1).status == 200
    except OSError:
        return False


def case(lab, control):
    pool, probe = Routed(lab), free_address()
    values, node = pool.fill(2000), pool.memory[2]
    pool.await_safe()
    nowhere = free_address()
    node.signal(signal.SIGTERM)
    node.process.wait()
    for proxy in [it.proxies[2] for it in pool.compute] + ([] if control else pool.routes):
        if "--silent" in sys.argv:
            proxy.requests.clear()
        else:
            proxy.target = nowhere
            proxy.sever()
    node.command += ["--metrics-listen", text(probe)]
    pool.boot(node)
    began = now()
    while not is_ready(probe):
        if now() - began > (35 if "--silent" in sys.argv else 10):
            return "/ready did not pass"
        time.sleep(0.2)
    took = now() - began
    pool.memory[1].signal(signal.SIGTERM)
    time.sleep(1)
    right = pool.read(values, 6)["right"]
    logged = "does not wait" in node.log.read_text()
    return judge(
        False,
        f"/ready passed after {took:.0f} s, with {'a' if logged else 'no'} word in the log. With the next node stopped, {right} of {len(values)} keys were served",
    )


main(case)
