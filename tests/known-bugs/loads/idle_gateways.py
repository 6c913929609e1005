"""What idle gateways cost: BINARY [--wide].

A node with 2,000 gateways' channels, and 100 of them following it, must take under 5% of a core. Takeovers are timed too.
--control: there are no such channels. --wide: a gateway beside 96 nodes must take under 1% of a core, and 20 MiB.
"""

import os
import signal
import socket
import struct
import sys
import threading
import time
from pathlib import Path

from harness.checks import Bug, expect, wait_for
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.protocol import Connection
from harness.script import main

ORDERS, BULLETINS, OPENING = 0, 1, 65
INQUIRY = struct.pack("<IB", 1, 0)
SECONDS = 4


def idle_percent(node):
    def seconds():
        threads = Path(f"/proc/{node.process.pid}/task").glob("*/schedstat")
        return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9

    time.sleep(1)
    before = seconds()
    time.sleep(SECONDS)
    return 100 * (seconds() - before) / SECONDS


def open_channels(cluster, node, purpose, count):
    info = dict(line.split(":", 1) for line in cluster.ask(node, "INFO").decode().splitlines() if ":" in line)
    body = b"".join(int(info[name][:32], 16).to_bytes(16, "little") for name in ["pool_id", "run_id"])
    for _ in range(count):
        channel = cluster.lab.cleanup.enter_context(socket.create_connection(node.listen))
        channel.sendall(b"*3\r\n$11\r\nTENURE.PEER\r\n$1\r\n5\r\n$33\r\n%b%c\r\n" % (body, purpose))
        expect(channel.recv(5)[:1], b"+", "the answer to a gateway's hello")
        if purpose == ORDERS:
            channel.sendall(struct.pack("<IB", 33, OPENING) + os.urandom(32))
        yield channel


def emulate_gateways(cluster):
    followers, stop = [], threading.Event()
    for node in cluster.compute:
        list(open_channels(cluster, node, ORDERS, 2000))
        followers += open_channels(cluster, node, BULLETINS, 100)

    def inquire():
        while not stop.is_set():
            for follower in followers:
                follower.sendall(INQUIRY)
                stop.wait(1 / len(followers))

    inquirer = threading.Thread(target=inquire)
    inquirer.start()
    cluster.lab.cleanup.callback(inquirer.join)
    cluster.lab.cleanup.callback(stop.set)


def takeovers(cluster, client):
    waits = []
    for node in cluster.compute:
        key = cluster.keys_on(node, 1)[0]
        client.call("INCR", key)
        node.freeze()
        began = time.monotonic()
        expect(client.call("SET", key, "0"), "OK", "a write during a takeover")
        waits.append(f"{time.monotonic() - began:.2f}")
        node.signal(signal.SIGCONT)
        time.sleep(1)
        cluster.settle()
    return " ".join(waits)


def case(lab, control):
    is_wide = "--wide" in sys.argv
    cluster = Cluster(lab, compute=96, mib=512, partitions=512) if is_wide else Cluster(lab)
    gateway = cluster.node(["gateway", "--cluster", text(cluster.compute[0].listen)], free_address())
    gateway.start()
    wait_for(lambda: cluster.ask(gateway, "PING") == "PONG", "the gateway serves", 30)
    client = lab.cleanup.enter_context(Connection(gateway.listen, 10))
    for key in range(3000):
        client.call("GET", key)
    if is_wide:
        percent, mib = idle_percent(gateway), int(gateway.status("VmRSS")) / 1024
        is_right, seen = percent < 1 and mib < 20, f"a gateway took {percent:.2f}% and {mib:.0f} MiB"
    else:
        if not control:
            emulate_gateways(cluster)
        percent = idle_percent(cluster.compute[0])
        is_right, seen = percent < 5, f"a node took {percent:.2f}%, and takeovers {takeovers(cluster, client)} s"
    if not is_right:
        raise Bug(seen)
    return seen


main(case)
