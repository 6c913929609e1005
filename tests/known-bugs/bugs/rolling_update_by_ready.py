"""Restarts three memory nodes as deploy/kubernetes/memory.yaml has Kubernetes do it: from the last to the first, by SIGTERM,
and the next once a probe of `/ready`, every 2 s, has passed. A pod is back after 2 s with a new address, and its name
leads there 10 s later, as behind a name server that caches (30 s is a common setting). Only one process is ever down.
Right outcome: clients get no error, and wait 5 s at most. So `/ready` must not pass before the node is in service.

--control also waits for `safe_to_stop_a_memory_node`, as the manifests do not. Needs root and `unshare`: it has an
/etc/hosts of its own, in a mount namespace.
"""

import collections
import re
import signal
import threading
import time
import urllib.request

from harness.checks import Bug, Crew, check, now
from harness.clients import Client, named_values
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.protocol import Pinned
from harness.script import main, unshare


class Pods(Cluster):
    def __init__(self, lab):
        self.lab, self.hosts, self.names, self.probes = lab, lab.folder / "hosts", {}, {}
        self.hosts.touch()
        lab.run("mount", "--bind", str(self.hosts), "/etc/hosts")
        super().__init__(lab, compute=0, mib=64, partitions=32)

    def start_memory(self, mib, listen, _):
        folder = self.lab.folder / f"memory-{len(self.memory)}"
        node = self.node(["memory", "--dir", str(folder), "--size", f"{mib}MiB"], listen)
        node.command += ["--metrics-listen", ""]
        self.start_pod(node)
        self.publish(node)
        return node

    def start_pod(self, node):
        host = f"127.0.77.{next(self.lab.names)}"
        node.listen, self.probes[node] = (host, node.listen[1]), free_address(host)
        node.command[-1] = text(self.probes[node])
        node.start()

    def publish(self, node):
        self.names[f"{node.disk.name}.pool.test"] = node.listen[0]
        with self.hosts.open("r+") as file:
            file.write("".join(f"{host:16}{name}\n" for name, host in self.names.items()))

    @property
    def pool(self):
        return ",".join(f"memory-{n}.pool.test:{node.listen[1]}" for n, node in enumerate(self.memory))

    def add(self):
        self.join(any_key=True)

    def is_ready(self, node):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return opener.open(f"http://{text(self.probes[node])}/ready", timeout=1).status == 200
        except OSError:
            return False


def case(lab, control):
    site = Pods(lab)
    site.start_compute(2)
    Client(site).load(named_values("trip", 2000, 1000))
    site.wait_safe()
    errors, waits = collections.Counter(), [0.0]

    def writer(n):
        client = Pinned(site.compute[n % 2].any_key, 30)

        def step():
            began = now()
            while (replies := client.ask([("SET", f"trip:{n}", "x")])) != ["OK"] and now() - began < 30:
                errors[
                    re.sub(r"node \d \(.*", "node N is unreachable", replies[0]) if replies else "a closed connection"
                ] += 1
                time.sleep(0.05)
            waits.append(now() - began)

        return step

    with Crew() as crew:
        for n in range(4):
            crew.repeat(writer(n), 0.02)
        for node in reversed(site.memory):
            node.signal(signal.SIGTERM)
            node.process.wait()
            time.sleep(2)
            site.start_pod(node)
            (cache := threading.Timer(10, site.publish, [node])).start()
            for probe in range(1, 30):
                time.sleep(2)
                if site.is_ready(node):
                    break
            check(probe < 29, "a pod did not become ready")
            if control:
                site.wait_safe()
        cache.join()
        site.wait_safe()
    seen = f"{sum(errors.values())} errors, and a longest wait of {max(waits):.1f} s"
    if errors or max(waits) > 5:
        raise Bug(f"{seen}: {errors.most_common(2)}")
    return seen


unshare("--mount")
main(case)
