"""Under overload, a forwarded write lands after its client has timed out and written again.

Steps: flood one node's any-key port in pulses. Other clients send it some hundreds of `GET`s and then `SET key old`, close
after 210 ms, and have `SET key new` acknowledged through a second node.
Right: every such key ends as `new`. With --control there is no flood. It needs luck, and about three cores.
With --brief there are only three pulses.
"""

import collections
import itertools
import multiprocessing
import random
import select
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import judge
from harness.fleet import Fleet
from harness.protocol import Connection, encode
from harness.script import main

SECONDS, CLIENTS, TIME_OUT = 18 if "--brief" in sys.argv else 60, 24, 0.21


def flood(address, pipeline, end):
    """Opens connections for 3.5 s in every 6, and closes each after 250 ms."""
    opened = collections.deque()
    while (now := time.time()) < end:
        while opened and opened[0][0] < now - 0.25:
            opened.popleft()[1].close()
        if now % 6 < 3.5:
            try:
                connection = socket.create_connection(address, 0.3)
                connection.setblocking(False)
                connection.send(pipeline)
                opened.append((time.time(), connection))
            except OSError:
                pass
        time.sleep(0.002)


def is_answered(connection, pipeline):
    """Sends a pipeline that ends in a `SET`, and closes at its reply or at the time-out."""
    stream, unsent, got, end = connection.socket, memoryview(pipeline), b"", time.time() + TIME_OUT
    stream.setblocking(False)
    while (left := end - time.time()) > 0 and b"+OK" not in got:
        readable, writable, _ = select.select([stream], [stream] if unsent else [], [], left)
        if writable:
            unsent = unsent[stream.send(unsent) :]
        if readable:
            got = got[-3:] + stream.recv(1 << 20)
    connection.close()
    return b"+OK" in got


def case(lab, control):
    fleet = Fleet(lab, compute=0, mib=128, partitions=16)
    busy, calm = fleet.add(cache="256KiB"), fleet.add()
    fleet.settle()
    cold, loader = fleet.keys_on(busy, 20_000), Connection(busy.any_key, 30)
    for first in range(0, len(cold), 1000):
        loader.pipeline([("SET", key, "v") for key in cold[first : first + 1000]])
    reads = {count: encode([("GET", random.choice(cold)) for _ in range(count)]) for count in (300, 500, 700, 2000)}
    end = time.time() + SECONDS

    def give_up(client):
        other, overwritten = Connection(calm.any_key, 60), []
        for number in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
            key, hasty = f"late{client}:{number}", Connection(busy.any_key, 60)
            hasty.call("GET", key)
            time.sleep(random.choice([0, 0, 0.1, 0.2]))
            pipeline = reads[random.choice([300, 500, 700])] + encode([("SET", key, "old")])
            if not is_answered(hasty, pipeline) and other.call("SET", key, "new") == "OK":
                overwritten.append(key)
        return overwritten

    for _ in range(0 if control else 2):
        multiprocessing.get_context("fork").Process(target=flood, args=(busy.any_key, reads[2000], end), daemon=True).start()
    with ThreadPoolExecutor(CLIENTS) as clients:
        keys = [key for keys in clients.map(give_up, range(CLIENTS)) for key in keys]
    time.sleep(2)
    reader = Connection(calm.any_key, 30)
    late = sum(reader.call("GET", key) != b"new" for key in keys)
    judge(not late, f"{late} of {len(keys)} writes that were given up landed late")
    return f"none of {len(keys)} writes that were given up landed late"


main(case)
