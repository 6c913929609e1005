"""Unmodified lock and rate-limit libraries, which are made of scripts. Start it with tests/clients/run.

They run on the cluster port and on an any-key port, and must get over nodes that do not know their scripts.
"""

import argparse
import sys
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster import (
    COMPUTE_NODES,
    GATEWAY,
    dev_cluster,
    output_of,
    reserve_ports,
    wait_until,
)
from traffic import through_driver

PROGRAMS = [[sys.executable, "tests/clients/locks.py"], ["node", "tests/clients/node/locks.js"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenure", required=True, help="the binary")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory()))
        cluster = stack.enter_context(dev_cluster(arguments.tenure, reserve_ports(stack), directory))
        any_key = cluster.start_forwarder(stack)
        drivers = [through_driver(stack, *program, cluster.seed, any_key) for program in PROGRAMS]

        def run_round(name: str) -> None:
            assert [driver(name) for driver in drivers] == ["ok"] * len(drivers)
            print(f"locks and rate limits: {name}", flush=True)

        run_round("at first")
        cluster.order("add", "started")
        wait_until("the new node has slots", lambda: cluster.has_slots(COMPUTE_NODES))
        run_round("after a join")
        for node in range(GATEWAY + 1):
            output_of("valkey-cli", "-e", "-p", str(cluster.port + node), "SCRIPT", "FLUSH")
        run_round("after SCRIPT FLUSH")


if __name__ == "__main__":
    main()
