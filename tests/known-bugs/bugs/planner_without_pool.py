"""Compute nodes are given one memory node in --pool, which the manual allows. That memory node dies, and then so does the
planner's node. A replacement is started with a --pool that works, and later an old node gets SIGTERM.
With --drained nothing fails: --pool has all three memory nodes, an operator adds three others, drains and stops the
first three, and sends SIGTERM to the planner's node.

Right: the replacement gets slots within seconds, and the leave causes no error.
--control gives the nodes every memory node's address.
"""

import signal
import sys
import time

from harness.checks import Bug, now
from harness.fleet import Fleet
from harness.network import text
from harness.script import main
from harness.sessions import Load


def case(lab, control):
    fleet, is_drained = Fleet(lab, compute=0), "--drained" in sys.argv
    given = fleet.pool[: 3 if is_drained else 1]
    for _ in range(3 if is_drained else 0):
        fleet.pool.append(fleet.start_memory(96).listen)
        time.sleep(1)
        fleet.tool("add-memory", "--address", text(fleet.pool[-1]))
    for _ in range(4):
        fleet.join(pool=fleet.pool if control else given)
    fleet.settle()
    load = Load(fleet, shared=True)
    time.sleep(2)
    for member in range(len(given)):
        if is_drained:
            fleet.tool("repair", "--drain", str(member))
        fleet.memory[member].kill()
    time.sleep(2)
    fleet.planner().drain() if is_drained else fleet.planner().kill()
    time.sleep(2)
    joiner, began = fleet.join(), now()
    while now() - began < 20 and not fleet.share(joiner):
        time.sleep(0.2)
    joined = now() - began if fleet.share(joiner) else None
    print("until then:", load.take())
    time.sleep(2)
    load.take()

    leaver = next(node for node in fleet.live() if node is not fleet.planner() and node is not joiner)
    leaver.signal(signal.SIGTERM)
    time.sleep(12)
    seen = load.take()
    print("in the leave:", seen)
    stuck = fleet.logged("waiting for the pool", [fleet.planner()])
    report = f"the joiner had {'no slots after 20 s' if joined is None else f'slots after {joined:.1f} s'}"
    report += (
        f"; {seen['failed']} requests failed in the leave; the elected node logged 'waiting for the pool' {stuck} times"
    )
    report += f"; status says ok={fleet.status()['ok']}"
    if joined is None or seen["failed"] or seen["wrong"]:
        raise Bug(report)
    return report


main(case)
