"""Three directories of four are copied and declared with `move-memory`. The copy then starts beside its original.

Steps: the original overwrites every key while its link to the shared node stalls. The clone's compute node dies once it has
put a first root there. The link recovers while another node of the original is paused. Then follow the manual's remedy.
Right: no read gives an old value, and every key is read in the end.
--apart: the original is paused while the clone runs. --control: the clone gets no compute node.
"""

import contextlib
import signal
import struct
import sys
import threading
import time

from harness.checks import expect, judge
from harness.clients import Client
from harness.network import Proxy
from harness.node import kill_together
from harness.script import main
from harness.tools import Pool

SEAT_SWAP = struct.pack("<III", 320, 320, 320)
RANK = slice(66, 74)


class FirstRoots(Proxy):
    """Passes no more requests, once some seat is to get its second root."""

    def __init__(self, target):
        self.seats, self.is_shut = set(), threading.Event()
        super().__init__(target)

    def pump(self, source, sink, gate):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                parts = data.split(SEAT_SWAP) if gate is self.requests else []
                for before, words in zip(parts, parts[1:]):
                    if words[RANK] != words[320:][RANK]:
                        if before[-8:] in self.seats:
                            self.is_shut.set()
                        self.seats.add(before[-8:])
                if not self.is_shut.is_set():
                    sink.sendall(data)


def case(lab, control):
    pool = Pool(lab, memory=4, mib=16, partitions=4)
    values = dict.fromkeys(pool.fill(40), b"new")
    pool.stop_compute()
    originals = list(pool.memory)
    folders = [node.copy_disk() for node in originals[:3]]
    kill_together(originals)
    pool.memory[:] = copies = [pool.spare(folder=folder) for folder in folders]
    for node in copies:
        expect(pool.do("move-memory", "--address", node, lines=0), 0, "move-memory")
    pool.memory[:] = originals
    for node in originals:
        pool.boot(node)
    owner = pool.add(proxied=True)
    Client(pool).load(dict.fromkeys(values, b"old"))
    pool.await_safe(60)
    owner.proxies[3].requests.clear()
    Client(pool).load(values)

    if not control:
        paused = [owner, *originals[:3]] * ("--apart" in sys.argv)
        for node in paused:
            node.freeze()
        lab.cleanup.callback((way := FirstRoots(originals[3].listen)).close)
        stranger = pool.join(pool=[*(node.listen for node in copies), way.address])
        way.is_shut.wait(15 if paused else 3)
        stranger.kill()
        for node in reversed(paused):
            node.signal(signal.SIGCONT)
    originals[1].freeze()
    owner.proxies[3].sever()
    time.sleep(1)
    originals[1].signal(signal.SIGCONT)
    during = pool.read(values, 1)

    kill_together([*copies, *pool.compute])
    pool.destroy(originals[3])
    pool.boot(originals[3])
    pool.add()
    pool.do("repair", seconds=30)
    after = pool.read(values)
    is_right = not during["stale"] + during["absent"] and after["right"] == len(values)
    return judge(is_right, f"beside the clone: {dict(during)}; after the remedy: {dict(after)}")


main(case)
