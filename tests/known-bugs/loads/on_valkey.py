"""Runs the script of a broken assumption, or of a bug that Valkey shares, against Valkey: valkey-server SCRIPT [its flags].

SCRIPT is late_write_lands, leave_cuts_stalled_pipeline, redirect_reorders, watch_commits_unwatched or paused_node_replays.
These get a Valkey Cluster too: join_gives_errors, leave_on_ipv6, go_quiet_client_after_leave and
overlapping_leave_fails_node_redis.
The exit status is the script's, so 1 means that Valkey has the bug too. Valkey syncs every write.
"""

import runpy
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness.cluster
from harness.checks import wait_for
from harness.network import free_address
from harness.node import Node
from harness.protocol import SLOTS, Connection

SCRIPT = sys.argv.pop(2)
# These scripts expect slots to move by themselves.
IS_ELASTIC = SCRIPT in (
    "join_gives_errors",
    "leave_on_ipv6",
    "go_quiet_client_after_leave",
    "overlapping_leave_fails_node_redis",
)
IS_CLUSTER = IS_ELASTIC or SCRIPT == "redirect_reorders"
# Valkey exits at SIGTERM, so the notice that a load balancer needs is given before that.
NOTICE = 10


class Server(Node):
    def start(self):
        with self.log.open("ab") as log:
            self.process = self.lab.spawn(*self.command, stdout=log)
        wait_for(lambda: Connection(self.listen).socket.close() is None, "Valkey listens")

    def signal(self, number):
        if number == signal.SIGTERM:
            threading.Timer(NOTICE, self.process.terminate).start()
        else:
            super().signal(number)


class Valkey(harness.cluster.Cluster):
    """A cluster of primaries if the script needs redirects. Otherwise later nodes are writable replicas of the first."""

    def __init__(self, lab, compute):
        self.lab, self.compute, self.tls, self.gateway = lab, [], None, None
        for _ in range(compute):
            self.add()

    def add(self, listen=None, env=None):
        address, folder = listen or free_address(), self.lab.folder / f"valkey-{next(self.lab.names)}"
        folder.mkdir()
        flags = f"--bind {address[0]} --port {address[1]} --dir {folder} --appendonly yes --appendfsync always"
        if IS_CLUSTER:
            bus = free_address(address[0])[1]
            flags += f" --cluster-enabled yes --cluster-port {bus} --cluster-announce-ip {address[0]}"
        elif self.compute:
            flags += f" --replicaof {' '.join(map(str, self.compute[0].listen))} --replica-read-only no"
        password = ["--requirepass", Path(env["TENURE_PASSWORD_FILE"]).read_text()] if env else []
        command = [self.lab.binary, *flags.split(), "--repl-diskless-sync-delay", "0", *password]
        node = Server(command, folder / "log", address, address, address)
        node.lab = self.lab
        node.start()
        self.compute.append(node)
        if IS_CLUSTER:
            joins = ["MEET", *address, bus] if self.compute[1:] else ["ADDSLOTSRANGE", 0, 16383]
            self.ask(self.compute[0], "CLUSTER", *joins)
            wait_for(lambda: b"cluster_state:ok" in self.ask(node, "CLUSTER", "INFO"), "it has joined")
        return node

    def settle(self):
        """The newest node takes the first one's upper half, by atomic slot migration."""
        giver, taker, end = self.compute[0], self.compute[-1], 16384 >> len(self.compute) - 2
        self.move(giver, taker, end // 2, end - 1)

    def move(self, giver, taker, first, last):
        move = ["MIGRATESLOTS", "SLOTSRANGE", first, last, "NODE", self.ask(taker, "CLUSTER", "MYID")]
        wait_for(lambda: self.ask(giver, "CLUSTER", *move) == "OK", "the move begins")
        wait_for(lambda: self.owners(giver)[first] == taker.address, "the slots have moved", 30)

    def owners(self, node):
        return [owner for first, last, owner in sorted(self.slots(node)) for _ in range(first, last + 1)]


class ElasticValkey(Valkey):
    """Does an operator's work in the background: levels the slots after each change, and stops a leaver that has none."""

    def __init__(self, lab, compute=3):
        self.memory, self.staying, self.changes, self.operator = [], [], [], ThreadPoolExecutor(1)
        lab.cleanup.callback(self.operator.shutdown, wait=False, cancel_futures=True)
        super().__init__(lab, compute)
        self.settle()

    def add(self, listen=None):
        node = super().add(listen)
        stop = node.signal
        node.signal = lambda number: self.changes.append(self.operator.submit(self.remove, node, lambda: stop(number)))
        self.changes.append(self.operator.submit(self.level, node))
        return node

    def settle(self):
        for change in self.changes:
            change.result()

    def remove(self, node, stop):
        self.staying.remove(node)
        self.level()
        self.ask(self.staying[0], "CLUSTER", "FORGET", self.ask(node, "CLUSTER", "MYID"))
        stop()

    def level(self, *joiners):
        self.staying += joiners
        share = SLOTS // len(self.staying) + 1
        while True:
            wait_for(lambda: len({tuple(self.owners(node)) for node in self.staying}) == 1, "all have one map", 30)
            owners = self.owners(self.staying[0])
            spare = {node: owners.count(node.address) - share * (node in self.staying) for node in list(self.compute)}
            giver, taker = max(spare, key=spare.get), min(spare, key=spare.get)
            if spare[giver] <= 0:
                break
            first, last, _ = next(it for it in self.slots(giver) if it[2] == giver.address)
            self.move(giver, taker, first, min(last, first + min(spare[giver], -spare[taker]) - 1))


harness.cluster.Cluster = ElasticValkey if IS_ELASTIC else Valkey
runpy.run_module(f"bugs.{SCRIPT}", run_name="__main__", alter_sys=True)
