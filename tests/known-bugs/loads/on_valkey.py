"""Runs the script of a bug that no server can prevent against Valkey: valkey-server SCRIPT [its flags].

SCRIPT is late_write_lands, leave_cuts_stalled_pipeline, redirect_reorders, watch_commits_unwatched or paused_node_replays.
The exit status is the script's, so 1 means that Valkey has the bug too. Valkey syncs every write.
"""

import runpy
import signal
import sys
import threading
from pathlib import Path

import harness.cluster
from harness.checks import wait_for
from harness.network import free_address
from harness.node import Node
from harness.protocol import Connection

SCRIPT = sys.argv.pop(2)
IS_CLUSTER = SCRIPT == "redirect_reorders"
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
        self.lab, self.compute, self.tls = lab, [], None
        for _ in range(compute):
            self.add()

    def add(self, env=None):
        address, folder = free_address(), self.lab.folder / f"valkey-{next(self.lab.names)}"
        folder.mkdir()
        flags = f"--bind {address[0]} --port {address[1]} --dir {folder} --appendonly yes --appendfsync always"
        if IS_CLUSTER:
            bus = free_address()[1]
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
        move = ["MIGRATESLOTS", "SLOTSRANGE", end // 2, end - 1, "NODE", self.ask(taker, "CLUSTER", "MYID")]
        wait_for(lambda: self.ask(giver, "CLUSTER", *move) == "OK", "the move begins")
        wait_for(lambda: (end // 2, end - 1, taker.address) in self.slots(giver), "the slots have moved", 30)


harness.cluster.Cluster = Valkey
runpy.run_module(f"bugs.{SCRIPT}", run_name="__main__", alter_sys=True)
