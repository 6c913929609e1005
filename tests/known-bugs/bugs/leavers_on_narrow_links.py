"""Six of eight compute nodes get SIGTERM together, while a closed loop keeps the pool's links
(--bandwidth 10Mbit) full. Before that no request fails, and none waits for much over a second.

Right: the leavers go on serving whatever has not moved yet, so no request fails or waits over 5 s.
--control sends no SIGTERM.
"""

import signal
import time

from harness.checks import Bug, wait_for
from harness.fleet import Fleet
from harness.script import main
from harness.sessions import Load


def case(lab, control):
    fleet = Fleet(lab, compute=8, mib=256, partitions=256)
    settings = dict(processes=2, sessions=64, keys=100_000, size=1000, shared=True, timeout=5)
    load, written = Load(fleet, writes=1, pause=0, **settings), 0
    for _ in range(200):
        time.sleep(0.2)
        if (written := written + load.take()["done"]) > 120_000:
            break
    load.stop()
    for node in fleet.memory:
        fleet.restart_memory(node, ["--bandwidth", "10Mbit"])
        time.sleep(1)
        wait_for(lambda: fleet.status()["safe_to_stop_a_memory_node"], "the memory node is back", 30)
    fleet.settle()
    load = Load(fleet, writes=0.1, pause=0.002, **settings)
    time.sleep(3)
    load.take()
    time.sleep(3)
    quiet = load.take()
    assert not quiet["errors"], quiet

    for node in [] if control else fleet.live()[2:]:
        node.signal(signal.SIGTERM)
    for _ in range(20):
        time.sleep(2)
        fleet.publish()
    seen = load.take()
    text = (
        f"{seen['failed']} of {seen['done']} requests failed, {seen['slow']} waited over 5 s, and the longest wait was "
    )
    text += f"{seen['longest']} s ({quiet['longest']} s before)"
    if seen["failed"] or seen["slow"] or seen["wrong"]:
        raise Bug(text)
    return text


main(case)
