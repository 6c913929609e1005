"""22 of 24 compute nodes get SIGTERM together, under a light pipelined load of 500 requests a
second. The pool has 1,024 partitions and --delay 25ms. No link, disk or core is near its limit.

Right: no request gets an error, and no leaver runs out of time.
--control sends the same 22 away two at a time.
"""

import signal
import time

from harness.checks import Bug, wait_for
from harness.fleet import Fleet
from harness.script import main
from harness.sessions import Load


def case(lab, control):
    fleet = Fleet(lab, compute=24, mib=256, partitions=1024)
    for node in fleet.memory:
        fleet.restart_memory(node, ["--delay", "25ms"])
        time.sleep(1)
        wait_for(lambda: fleet.status()["safe_to_stop_a_memory_node"], "the memory node is back", 30)
    fleet.settle()
    load = Load(fleet, shared=True, pause=0.02, timeout=5)
    time.sleep(3)
    load.take()
    time.sleep(2)
    quiet = load.take()
    assert not quiet["errors"], quiet

    leavers, step = fleet.live()[2:], 2 if control else 22
    for start in range(0, len(leavers), step):
        group = leavers[start : start + step]
        for node in group:
            node.signal(signal.SIGTERM)
        wait_for(lambda: not any(fleet.share(node, fleet.compute[0]) for node in group), "the slots have moved", 60)  # noqa: B023
    wait_for(lambda: not any(node.running() for node in leavers), "the leavers exit", 60)
    seen = load.take()
    late = fleet.logged("leaving without handing") + fleet.logged("could not be handed over")
    text = f"{seen['failed']} of {seen['done']} requests failed, {late} leavers ran out of time, "
    text += f"the longest wait was {seen['longest']} s ({quiet['longest']} s before): {seen['errors']}"
    if seen["failed"] or late or seen["wrong"]:
        raise Bug(text)
    return text


main(case)
