"""Nodes that pause while they forward large writes hang the owner's other callers.

Right: a gateway's requests are answered within 5 s. --control: they pause after their writes.
"""

import threading
import time

from harness.checks import Bug, check, now, wait_for
from harness.cluster import Cluster
from harness.links import add_behind_link
from harness.protocol import Connection, Pinned, owner_in
from harness.script import main

PATIENCE = 25


def case(lab, control):
    cluster = Cluster(lab, 0, mib=256)
    owner, others = add_behind_link(cluster, rate=50e6), [cluster.add(), cluster.add()]
    link = owner.address
    wait_for(lambda: cluster.status()["ok"] and len({it[2] for it in cluster.slots()}) == 3, "all have slots", 20)
    time.sleep(1)
    slots, gateway = cluster.slots(), cluster.start_gateway()
    tag = next(n for n in range(1000) if owner_in(slots, str(n)) == link)
    check(Pinned(gateway.listen).ask([("SET", "small", "1")]) == ["OK"], "the gateway serves")
    for node in others:
        client = Connection(node.any_key, 30)
        pairs = [word for n in range(4) for word in (f"{{{tag}}}{n}", b"x" * 4_000_000)]
        client.send([("MSET", *pairs)])
        client.read() if control else time.sleep(0.1)
        node.freeze()
    time.sleep(6)
    check(cluster.status()["ok"] and {it[2] for it in cluster.slots(owner)} == {link}, "the first node has taken over")
    results = {}

    def ask(name, *command):
        began = now()
        results[name] = (Pinned(gateway.listen, PATIENCE).ask([command]) or "no answer", round(now() - began, 1))

    writer = threading.Thread(target=ask, args=("SET of 2 MB", "SET", "large", b"y" * 2_000_000))
    writer.start()
    time.sleep(1)
    ask("GET of a small key", "GET", "small")
    writer.join()
    seen = f"{results}, in seconds; status ok: {cluster.status()['ok']}"
    if any(took > 5 or reply not in (["OK"], [b"1"]) for reply, took in results.values()):
        raise Bug(seen)
    return seen


main(case)
