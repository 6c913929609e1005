"""Cuts compute nodes from each other, from clients and from memory nodes, one way or both, while others join and leave.

A second load goes through two gateways. After each round the network heals. Then every leaver must exit, the fleet must settle,
the gateways must serve every key again, and no read may have been wrong.
Settings, from the environment: SEED, ROUNDS and THREADS.
"""

import json
import os
import random
import signal
import time
from types import SimpleNamespace

from harness.checks import Bug, Failure, wait_for
from harness.islands import Islands
from harness.script import main, unshare
from harness.sessions import Load


def strike(fleet, dice):
    nodes = [node for node in fleet.live() if node not in fleet.leaving]
    node, kind = (
        dice.choice(nodes),
        dice.choice(["maroon", "in", "out", "pool", "pool", "join", "leave", "leave", "kill"]),
    )
    port, peers = node.listen[1], ",".join(str(it.listen[1]) for it in nodes)
    lost = ",".join(str(it.listen[1]) for it in dice.sample(fleet.memory, dice.choice([1, 2])))
    rules = {
        "in": f"tcp dport {port} drop",
        "out": f"meta skgid {port} tcp dport {{{peers}}} drop",
        "pool": f"meta skgid {port} tcp dport {{{lost}}} drop",
    }
    if kind in rules:
        fleet.lab.run("nft", f"add rule inet cut out {rules[kind]}")
    elif kind == "maroon":
        fleet.maroon(node.listen)
    elif kind == "join" or len(nodes) < 2:
        fleet.join()
        return "join"
    else:
        fleet.leaving.append(node)
        node.signal(signal.SIGTERM if kind == "leave" else signal.SIGKILL)
        fleet.publish()
    return f"{kind}:{fleet.compute.index(node)}"


def case(lab, _):
    dice = random.Random(os.environ.get("SEED"))
    fleet = Islands(lab, compute=4, compute_args=["--threads", os.environ.get("THREADS", "1")])
    load, doors = Load(fleet, seconds=3600), lab.folder / "gateways"
    doors.write_text(json.dumps([[fleet.start_gateway().listen] * 2 for _ in range(2)]))
    relayed = Load(SimpleNamespace(lab=lab, seeds=doors), seconds=3600, prefix="g", any_key=True)
    for _ in range(int(os.environ.get("ROUNDS", "8"))):
        events = []
        for _ in range(dice.choice([1, 2, 3])):
            events.append(strike(fleet, dice))
            time.sleep(dice.random())
        time.sleep(7)
        during, relayed_during = load.take(), relayed.take()
        lab.run("nft", "flush chain inet cut out")
        try:
            took = wait_for(lambda: not any(node.running() for node in fleet.leaving), "the leavers exit", 50)
            while len(fleet.live()) < 4:
                fleet.join()
            took += fleet.settle()
        except Failure as failure:
            raise Bug(f"after {events}: {failure}") from failure
        time.sleep(1)
        wrong = during["wrong"] + relayed_during["wrong"] + load.take()["wrong"] + relayed.take()["wrong"]
        time.sleep(1)
        after = relayed.take()
        wrong += after["wrong"]
        if not after["done"] or after["longest"] > 1:
            raise Bug(f"after {events}, the fleet has settled and its gateways have not: {after}")
        print(f"gateways waited {relayed_during['longest']} s", end=" ")
        print(events, f"waited {during['longest']} s, settled {took:.1f} s after healing", during["errors"], flush=True)
        if wrong:
            raise Bug(wrong[0])
    return f"{fleet.logged('elected planner')} elections, and no wrong read"


unshare("--net")
main(case)
