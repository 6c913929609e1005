"""Upgrades a cluster in turn, undoes that, and upgrades it again: BINARY PREVIOUS_BINARY [SECONDS].

A gateway of each release carries the load of `gateways` throughout, and nodes fail at each mixture of the two.
"""

import random
import sys

from harness.audit import disturb
from harness.checks import judge
from harness.fleet import Fleet
from harness.network import text
from harness.protocol import Connection, Error
from harness.script import main
from loads.gateways import counting


def case(lab, _):
    new, old, seconds, rng = lab.binary, sys.argv[2], int([*sys.argv, 150][3]), random.Random()
    lab.binary = old
    fleet = Fleet(lab, compute=3, mib=512, partitions=16)
    gateways = [fleet.start_gateway()]
    lab.binary = new
    gateways.append(fleet.start_gateway())
    fleet.ask(gateways[0], "SET", "name", "alice")

    def fail_behind_a_read(connection):
        first, error, last = connection.pipeline([("GET", "name"), ("INCR", "name"), ("GET", "name")])
        is_right = isinstance(error, Error) and all(it == b"alice" or isinstance(it, Error) for it in (first, last))
        judge(is_right, f"a pipeline got {first, error, last}")

    # The previous release may fail a long read whose answer is lost.
    with counting(lab, fleet, gateways, seconds, may_fail=True, flags=["--collections"]) as (has_time, crew):
        for gateway in gateways:
            connection = Connection(gateway.address, 20)
            crew.repeat(lambda connection=connection: fail_behind_a_read(connection), 0.01)
        upwards = [(node, new) for node in fleet.memory + fleet.compute]
        for node, binary in upwards + [(node, old) for node in fleet.compute + fleet.memory] + upwards:
            fleet.wait_safe()
            node.drain()
            node.command[0] = binary
            node.start()
            fleet.settle()
            if node in fleet.compute:
                disturb(fleet, rng.choice(fleet.compute), rng)
                fleet.settle()
        fleet.tool("migrate")
        judge(has_time(), "the audit ended before the upgrade; give it more seconds")
    fleet.tool("check")
    lab.run(new, "backup", str(lab.folder / "backup"), "--cluster", text(fleet.compute[0].address))
    return "every answer was right, and the pool passed a check and a backup"


main(case)
