"""Raises the pool's level under the audit, with a fault at the same moment, and goes on with faults. Needs a debug build."""

import json
import random
import subprocess
import threading

from harness.audit import audited, disturb
from harness.checks import judge
from harness.fleet import Fleet
from harness.network import text
from harness.script import main

NAME = "TENURE_PRETEND_LEVEL"


def case(lab, _):
    fleet, rng = Fleet(lab, compute=0, mib=256, partitions=16, compute_args=["--cache", "1MiB"]), random.Random()
    later = {NAME: str(int(fleet.tool("migrate").split("level ")[1].split(",")[0]) + 1)}

    def tool(*words):
        command = [lab.binary, *words, "--pool", fleet.pool]
        return subprocess.run(command, env=later, capture_output=True, text=True, check=False)

    nodes = [fleet.join(any_key=True) for _ in range(3)]
    fleet.settle()
    fleet.status = lambda: json.loads(tool("status", "--json").stdout)
    with audited(lab, nodes, 40, "--collections", "--any-key", text(nodes[0].any_key)) as has_time:
        for node in nodes:
            node.kill()
            node.env = later
            node.start()
            fleet.settle()
        fault = threading.Timer(rng.uniform(0, 0.1), disturb, (fleet, rng.choice(nodes + fleet.memory), rng))
        fault.start()
        print("migrate beside a fault:", tool("migrate"), flush=True)
        fault.join()
        judge(tool("migrate").returncode == 0, "migrate failed when it was run again")
        while has_time():
            disturb(fleet, rng.choice(nodes + fleet.memory), rng)
    judge(f"level {later[NAME]}," in tool("migrate").stdout, "the level was not raised")
    return judge(tool("check").returncode == 0, "the pool was checked")


main(case)
