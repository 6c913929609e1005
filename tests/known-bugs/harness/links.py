"""A link that is narrow or long, and a node that others reach only over one."""

import contextlib
import queue
import socket
import threading
import time

from harness.checks import now, wait_for
from harness.network import Proxy, free_address


class SlowLink(Proxy):
    """In each direction, its connections share `rate` bytes a second, and each byte takes `delay` seconds."""

    def __init__(self, target, rate=1e12, delay=0.0):
        self.rate, self.delay, self.free_at, self.lock = rate, delay, {}, threading.Lock()
        super().__init__(target)

    def pump(self, source, sink, gate):
        line = queue.Queue(16)
        threading.Thread(target=self.deliver, args=(line, sink), daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 14):
                with self.lock:
                    sent = self.free_at[gate] = max(self.free_at.get(gate, 0), now()) + len(data) / self.rate
                line.put((sent + self.delay, data))
        line.put(None)

    @staticmethod
    def deliver(line, sink):
        with contextlib.suppress(OSError):
            for due, data in iter(line.get, None):
                time.sleep(max(0, due - now()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def add_behind_link(cluster, cache="8MiB", **slowness):
    link = SlowLink(free_address(), **slowness)
    cluster.lab.cleanup.callback(link.close)
    node = cluster.add(link.target, link.address, cache=cache)
    wait_for(lambda: cluster.slots(node) and cluster.status()["ok"], "the node serves", 30)
    return node
