"""Runs the audit on a pool of three zones, while nodes stutter and others fail, and a zone goes away: BINARY [SECONDS].

A stuttering node is stopped for some milliseconds at a time. So reads go to a second member, and the node is avoided and used again.
"""

import random
import signal
import sys
import time

from harness.audit import audited, disturb
from harness.checks import Crew, judge, wait_for
from harness.fleet import Fleet
from harness.network import text
from harness.script import main


def stutter(node, seconds):
    node.signal(signal.SIGSTOP)
    time.sleep(seconds)
    node.signal(signal.SIGCONT)


def case(lab, _):
    fleet, rng = Fleet(lab, 0, 6, 128, 32, init_args=["--zones", "a,b,c,a,b,c"]), random.Random()
    for zone in "abc":
        fleet.join(words=["--zone", zone, "--cache", "64KiB"])
    fleet.settle()
    flags = ["--gateways", text(fleet.start_gateway().address), "--collections", "--sentries", "32", "--pause", "10ms"]
    with audited(lab, fleet.compute, int([*sys.argv, 60][2]), *flags) as has_time:
        while has_time():
            slow, stop = rng.choice(fleet.compute + fleet.memory), rng.choice([0.01, 0.03, 0.05, 0.1])
            print(f"{time.time():.2f} {slow.log.stem} stops for {stop} s at a time", flush=True)
            with Crew() as crew:
                crew.repeat(lambda slow=slow, stop=stop: stutter(slow, stop), stop)
                time.sleep(3.5)
                zone = fleet.memory[rng.randrange(3) :: 3]
                if slow in zone or rng.random() < 0.4:
                    disturb(fleet, rng.choice([node for node in fleet.compute if node is not slow]), rng)
                    continue
                is_killed = rng.random() < 0.5
                for node in zone:
                    node.kill() if is_killed else node.freeze()
                time.sleep(3)
                for node in zone:
                    node.start() if is_killed else node.signal(signal.SIGCONT)
            wait_for(lambda: fleet.status()["safe_to_stop_a_memory_node"], "the pool is whole", 60)
    fleet.tool("check")
    avoided = fleet.logged("is slow beside the others")
    return judge(avoided, f"the audit passed, and the logs call a node slow {avoided} times")


main(case)
