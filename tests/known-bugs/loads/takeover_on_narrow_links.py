"""Three healthy memory nodes with `--bandwidth`, two compute nodes, values of 1 KB, and no load. One compute node is killed.
Right: every partition is served within 5 s. --control leaves the kill out.
BANDWIDTH, PARTITIONS and KEYS change the settings.
"""

import os
import time

from harness.checks import Bug, now
from harness.fleet import Fleet
from harness.protocol import Connection, Error, slot_of
from harness.script import main

PARTITIONS, KEYS = int(os.environ.get("PARTITIONS", 1024)), int(os.environ.get("KEYS", 100_000))


def pipeline(node, commands):
    """Returns the commands that were refused."""
    with Connection(node.any_key, 20) as link:
        return [command for command, reply in zip(commands, link.pipeline(commands)) if isinstance(reply, Error)]


def case(lab, control):
    fleet = Fleet(
        lab,
        compute=0,
        mib=512,
        partitions=PARTITIONS,
        memory_args=["--bandwidth", os.environ.get("BANDWIDTH", "100Mbit")],
    )
    for _ in range(2):
        fleet.join(any_key=True)
        fleet.settle()
    heir, victim = fleet.compute
    for at in range(0, KEYS, 1000):
        todo = [("SET", f"k{n}", b"x" * 1000) for n in range(at, at + 1000)]
        while todo := pipeline(heir, todo):
            time.sleep(0.1)
    time.sleep(3)
    fleet.settle()
    todo = list({slot_of(f"k{n}") * PARTITIONS // 16384: ("EXISTS", f"k{n}") for n in range(KEYS)}.values())

    def traffic():
        info = fleet.ask(heir, "INFO").decode()
        return [int(info.split(f"\n{name}:")[1].split()[0]) for name in ("pool_verbs", "pool_bytes_in")]

    before = traffic()
    if not control:
        victim.kill()
    began = now()
    while (todo := pipeline(heir, todo)) and now() - began < 60:
        time.sleep(0.1)
    wait, (verbs, read) = now() - began, (b - a for a, b in zip(before, traffic()))
    seen = f"{len(todo)} partitions are unserved after {wait:.1f} s; the heir sent {verbs} verbs and read {read / 1e6:.1f} MB"
    if wait > 5:
        raise Bug(seen)
    return seen


if __name__ == "__main__":
    main(case)
