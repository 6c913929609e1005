"""A hot key has relays. One relay's connections to the key's owner go silent. Every node still reaches the pool, and every
client still reaches every node. A client of that relay reads the key; it follows redirects, and after an error or a
time-out of 1 s it fetches the slot map from any node.

Right: the owner is healthy and in the client's reach, so the client is answered within 5 s.
--control cuts nothing. Needs Linux's /proc, and about four cores.
"""

import contextlib
import multiprocessing
import os
import random
import socket
import threading
import time
from pathlib import Path

from harness.checks import Bug, now, wait_for
from harness.fleet import Fleet
from harness.network import Proxy, free_address, text
from harness.protocol import Connection, Error, encode, moved_to, owner_in, parse_map
from harness.script import main

GET = encode([("GET", "hot")])


class Front(Proxy):
    """Keeps each client's source address, and can silence the connections of one process."""

    def __init__(self, target):
        self.gates, self.is_cut = {}, False
        super().__init__(target)

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, source = self.listener.accept()
                with contextlib.suppress(OSError):
                    far = socket.create_connection(self.target, source_address=(source[0], 0))
                    gate = self.gates[source] = threading.Event()
                    # The other relays keep the connections that they have.
                    if not (self.is_cut and b"TENURE.PEER" in near.recv(64, socket.MSG_PEEK)):
                        gate.set()
                    for ends in ((near, far), (far, near)):
                        ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                        threading.Thread(target=self.pump, args=(*ends, gate), daemon=True).start()

    def cut(self, node):
        self.is_cut = True
        for source in (sources_of(node) | sources_of(node)) & self.gates.keys():
            self.gates[source].clear()


def sources_of(node):
    inodes = set()
    for link in Path(f"/proc/{node.process.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            inodes.add(os.readlink(link)[8:-1])
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {("127.0.0.1", int(row[1][-4:], 16)) for row in rows if row[9] in inodes}


class Sourced(Connection):
    def __init__(self, source, address):
        self.socket = socket.create_connection(address, 1, (source, 0))
        self.input = self.socket.makefile("rb")


def ask(source, address, *command):
    with Sourced(source, address) as connection:
        return connection.call(*command)


def flood(source, addresses):
    """Pipelines GETs of the hot key to wherever it is sent, for 100 s at most."""
    address, deadline = addresses[0], now() + 100
    while now() < deadline:
        with contextlib.suppress(OSError), socket.create_connection(address, 1, (source, 0)) as link:
            replies = b""
            while now() < deadline and b"-" not in replies:
                link.sendall(GET * 1000)
                replies = b""
                while len(replies) < 7000 and b"-" not in replies:
                    replies += link.recv(1 << 16) or b"-"
        with contextlib.suppress(OSError):
            address = owner_in(parse_map(ask(source, random.choice(addresses), "CLUSTER", "SLOTS")), "hot")
        time.sleep(0.02)


def case(lab, control):
    fleet, fronts = Fleet(lab, compute=0), {}
    for _ in range(5):
        listen = free_address()
        front = Front(listen)
        fronts[fleet.join(listen, front.address)] = front
    fleet.settle()
    addresses, sources = [node.address for node in fronts], [f"127.0.0.{n}" for n in range(2, 10)]
    assert ask(sources[0], fleet.owner("hot").address, "SET", "hot", "v") == "OK"
    for source in sources:
        child = multiprocessing.get_context("spawn").Process(target=flood, args=(source, addresses), daemon=True)
        child.start()
        lab.cleanup.callback(child.kill)

    def sent_to(source):
        return owner_in(parse_map(ask(source, random.choice(addresses), "CLUSTER", "SLOTS")), "hot")

    wait_for(lambda: len({sent_to(source) for source in sources}) > 1, "the hot key has relays", 30)
    time.sleep(6)
    hot = repr(fleet.ask(fleet.compute[0], "TENURE.HOT"))
    owner = next(node for node in fronts if f"b'owner', b'{text(node.address)}'" in hot)
    clients = [sent_to(source) for source in sources]
    client = next(
        source
        for source in [f"127.0.0.{n}" for n in range(20, 60)]
        if sent_to(source) != owner.address and clients.count(sent_to(source)) <= 2
    )
    relay = next(node for node in fronts if node.address == sent_to(client))
    if not control:
        fronts[owner].cut(relay)

    began = last = now()
    address, longest, replies = relay.address, 0, set()
    while now() - began < 25:
        try:
            reply = ask(client, address, "GET", "hot")
        except OSError:
            reply = Error("time-out")
        longest, last = max(longest, now() - last), now() if reply == b"v" else last
        if reply != b"v":
            replies.add(reply.split()[0])
            address = moved_to(reply) or sent_to(client)
        time.sleep(0.02)
    seen = (
        f"the relay's client waited {longest:.1f} s, and got {sorted(replies)}; status says ok={fleet.status()['ok']}"
    )
    if longest > 5:
        raise Bug(seen)
    return seen


if __name__ == "__main__":
    main(case)
