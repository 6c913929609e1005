"""BullMQ and Celery through a gateway, while nodes join, leave, die and freeze, and a memory node is lost.

It fails unless every job runs once and its result comes back. Run tests/clients/run first, which installs BullMQ.

Each line of a driver's input is a number of jobs. When those have completed it answers with how often it has run any so
far, or with `!` and an error.
"""

import argparse
import random
import sys
import threading
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from check_gateway import events
from cluster import COMPUTE_NODES, Cluster, dev_cluster, reserve_ports, wait_until
from traffic import Send, through_driver

# Celery puts tasks back with WATCH, on a client that cannot be named for that.
USERS = "user default on nopass unguarded-watch ~* &* +@all"
# With the jobs of one round.
DRIVERS = {
    "BullMQ": (["node", "tests/clients/node/jobs.js"], 400),
    "Celery": ([sys.executable, "tests/clients/celery_jobs.py"], 10),
}


class Jobs(threading.Thread):
    def __init__(self, name: str, send: Send, batch: int) -> None:
        super().__init__(name=name, daemon=True)
        self.send = send
        self.batch = batch
        self.done = 0
        self.stopping = False
        self.has_ended_well = False
        self.start()

    def run(self) -> None:
        while not self.stopping:
            answer = self.send(str(self.batch))
            assert answer == str(self.done + self.batch), f"{self.name}, after {self.done} jobs: {answer}"
            self.done += self.batch
        self.has_ended_well = True

    def has_passed(self, count: int) -> bool:
        assert self.is_alive(), f"{self.name} has failed"
        return self.done > count


def let_all_go_on(queues: list[Jobs]) -> None:
    # The round in progress may have needed nothing more of the cluster.
    for jobs, count in [(each, each.done + each.batch) for each in queues]:
        wait_until(f"{jobs.name} goes on", partial(jobs.has_passed, count))


def disturb(cluster: Cluster, queues: list[Jobs], least_jobs: int) -> int:
    """Returns the number of events. Every node but the seed has its turn, since any may own a queue."""
    go_on = partial(let_all_go_on, queues)
    count = 0
    while count == 0 or queues[0].done < least_jobs // 2:
        for node in range(1, COMPUTE_NODES):
            for _, event in events(cluster, node, go_on):
                wait_until("the pool has two copies", cluster.can_lose_memory_node)
                event()
                go_on()
                count += 1
    wait_until("the pool has two copies", cluster.can_lose_memory_node)
    cluster.order(f"kill memory-{random.randrange(3)}", "killed")
    go_on()
    return count + 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    server = parser.add_mutually_exclusive_group(required=True)
    server.add_argument("--tenure", help="the binary")
    server.add_argument("--address", metavar="HOST:PORT", help="time this server instead, with no events")
    parser.add_argument("--jobs", type=int, default=100_000, help="the least for BullMQ")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        cluster = None
        if arguments.tenure:
            directory = Path(stack.enter_context(TemporaryDirectory()))
            cluster = stack.enter_context(dev_cluster(arguments.tenure, reserve_ports(stack), directory))
        address = cluster.start_gateway(stack, USERS) if cluster else arguments.address
        queues = [Jobs(name, through_driver(stack, *command, address), batch) for name, (command, batch) in DRIVERS.items()]
        let_all_go_on(queues)
        began, before = time.monotonic(), [jobs.done for jobs in queues]
        count = disturb(cluster, queues, arguments.jobs) if cluster else 0
        while queues[0].done < arguments.jobs:
            let_all_go_on(queues)
        for jobs, first in zip(queues, before, strict=True):
            jobs.stopping = True
            jobs.join(60)
            assert jobs.has_ended_well, f"{jobs.name} has failed"
            rate = (jobs.done - first) / (time.monotonic() - began)
            print(f"{jobs.name}: {jobs.done} jobs ran once each through {count} events, {rate:.0f} a second")


if __name__ == "__main__":
    main()
