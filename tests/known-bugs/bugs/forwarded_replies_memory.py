"""Replies to forwarded requests are held on the owner without any bound.

Two compute nodes have a cache of 8 MiB and one thread each. Through the any-key port of one, clients read values of
4 MB that the other owns, and take every reply as fast as they can. First 100 clients send 32 GETs each. Then, with new
nodes, one client sends 192 MGETs of 64 MB each and hangs up.

Right outcome: no node ever holds more than 640 MiB, which is what the manifests allow a node with a
cache of 256 MiB. Connections may be closed or refused to keep to that. A node is killed here once it passes 3 GiB.
--control sends the same to the owner itself, in a cluster of one node. Needs 4 GB of memory.
"""

import contextlib
import threading
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

LIMIT_MIB, KILL_MIB, VALUE = 640, 3072, 4_000_000


def read_all(connection, wanted):
    buffer = bytearray(1 << 20)
    with contextlib.suppress(OSError):
        while wanted > 0 and (count := connection.socket.recv_into(buffer)):
            wanted -= count


def many_gets(address, keys):
    connections = [Connection(address, 5) for _ in range(100)]
    for number, connection in enumerate(connections):
        connection.send([("GET", keys[number % len(keys)])] * 32)
    threads = [threading.Thread(target=read_all, args=(each, 32 * VALUE), daemon=True) for each in connections]
    for thread in threads:
        thread.start()
    return lambda: any(thread.is_alive() for thread in threads)


def one_client(address, keys):
    with Connection(address) as connection:
        connection.pipeline([("PING",)] * 100)
        connection.send([("MGET", *[keys[number % len(keys)]] * 16) for number in range(192)])
    end = time.monotonic() + 8
    return lambda: time.monotonic() < end


def case(lab, control):
    peaks = {}
    for load in (many_gets, one_client):
        cluster = Cluster(lab, compute=1 if control else 2, mib=256)
        nodes, keys = cluster.compute, cluster.keys_on(cluster.compute[0], 8)
        with Connection(nodes[0].any_key, 20) as connection:
            for key in keys:
                assert any(connection.call("SET", key, b"x" * VALUE) == "OK" or time.sleep(0.2) for _ in range(20))
        is_busy, peak, end = load(nodes[-1].any_key, keys), 0, time.monotonic() + 40
        while is_busy() and peak < KILL_MIB and time.monotonic() < end:
            time.sleep(0.02)
            peak = max(peak, *(node.peak_mib() for node in nodes))
        peaks[load.__name__] = peak
        for node in nodes + cluster.memory:
            node.kill()
    return judge(
        max(peaks.values()) <= LIMIT_MIB, f"the largest node's peak in MiB was {peaks}; the limit is {LIMIT_MIB}"
    )


main(case)
