"""B1124: when a hot slot's relays go, a sharded subscriber is disconnected with no `sunsubscribe`.

The nodes that do not own the slot reach the pool with 20 ms of delay each way. A client subscribes at the relay that its map names,
and a message is published every 2 ms. Then the load ends, and the relays go.
Right: the last thing that the subscriber reads is `sunsubscribe`. In the control nothing is published.
"""

import contextlib
import multiprocessing
import re
import socket
import threading
import time

from harness.checks import Crew, check, expect, judge, wait_for
from harness.cluster import Cluster
from harness.links import SlowLink
from harness.protocol import Connection, encode, owner_in, parse_map
from harness.script import main


class Sourced(Connection):
    def __init__(self, source, address):
        self.socket = socket.create_connection(address, 60, (source, 0))
        self.input = self.socket.makefile("rb")


def flood(source, addresses):
    """Pipelines reads of the key `hot` to wherever it is sent, for 100 s at most."""
    address, deadline, requests = addresses[0], time.monotonic() + 100, encode([("GET", "hot")]) * 1000
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError), socket.create_connection(address, 1, (source, 0)) as link:
            replies = b""
            while time.monotonic() < deadline and b"-" not in replies:
                link.sendall(requests)
                replies = b""
                while len(replies) < 7000 and b"-" not in replies:
                    replies += link.recv(1 << 16) or b"-"
            if found := re.search(rb"-MOVED \d+ (\S+):(\d+)\r", replies):
                address = found[1].decode(), int(found[2])


@contextlib.contextmanager
def heat(cluster):
    """The key `hot`, which must hold one byte, has relays in this block."""
    addresses, context = [cluster.owner("hot").address], multiprocessing.get_context("fork")
    children = [context.Process(target=flood, args=(f"127.0.0.{n}", addresses), daemon=True) for n in range(2, 38)]
    try:
        for child in children:
            child.start()
        wait_for(lambda: cluster.reading("relayed_slots"), "the hot key has relays", 40)
        yield
    finally:
        for child in children:
            child.kill()


def case(lab, control):
    cluster, links, heard = Cluster(lab, compute=0, mib=48, partitions=16), {}, []
    for _ in range(3):
        own = [SlowLink(node.listen) for node in cluster.memory]
        links[cluster.join(pool=[link.address for link in own], any_key=True)] = own
    cluster.settle(30)
    owner = cluster.owner("hot")
    expect(cluster.ask(owner, "SET", "hot", "v"), "OK", "a write")

    def listen(subscriber):
        with contextlib.suppress(OSError):
            while True:
                heard.append(subscriber.read()[0])

    with heat(cluster):
        time.sleep(3)
        for source in (f"127.0.0.{n}" for n in range(40, 60)):
            relay = owner_in(parse_map(Sourced(source, owner.address).call("CLUSTER", "SLOTS")), "hot")
            if relay != owner.address:
                break
        check(relay != owner.address, "no map names a relay")
        subscriber = Sourced(source, relay)
        expect(subscriber.call("SSUBSCRIBE", "{hot}news")[0], b"ssubscribe", "the subscription")
    listener = threading.Thread(target=listen, args=[subscriber], daemon=True)
    listener.start()
    for node in set(links) - {owner}:
        for link in links[node]:
            link.delay = 0.02
    with Crew() as crew:
        if not control:
            crew.repeat(lambda it=Connection(owner.any_key, 20): it.call("SPUBLISH", "{hot}news", "x"), 0.002)
        wait_for(lambda: not listener.is_alive(), "the subscriber is disconnected", 40)
    return judge(heard[-1:] == [b"sunsubscribe"], f"it read {len(heard)} pushes, and the last was {heard[-1:]}")


main(case)
