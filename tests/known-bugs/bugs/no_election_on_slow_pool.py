"""Memory nodes run with --delay 250ms, half of the documented limit. Two compute nodes are started.

Right: the cluster starts, slowly: within 60 s, which is 240 round trips, the slot map covers every slot.
--control uses --delay 150ms.
"""

import contextlib
import time

from harness.checks import Bug, now
from harness.fleet import Fleet
from harness.protocol import SLOTS
from harness.script import main


def case(lab, control):
    fleet = Fleet(lab, compute=0, partitions=16)
    for node in fleet.memory:
        fleet.restart_memory(node, ["--delay", "150ms" if control else "250ms"])
    node, _, began, covered = fleet.join(), fleet.join(), now(), 0
    while now() - began < 60:
        with contextlib.suppress(OSError):
            if (covered := sum(last - first + 1 for first, last, _ in fleet.slots())) == SLOTS:
                return f"the map was whole after {now() - began:.1f} s"
        time.sleep(0.2)
    raise Bug(f"after 60 s the map has {covered} slots, and the log ends {node.log.read_text().splitlines()[-1]!r}")


main(case)
