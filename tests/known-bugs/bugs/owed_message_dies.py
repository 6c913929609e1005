"""A script publishes through a gateway that cannot reach the channel's node. It is answered, and the gateway is killed.

Right: a subscriber at the channel's node gets the message, or is disconnected. --control lets the gateway live.
"""

import contextlib
import signal
import socket
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.network import Proxy, free_address
from harness.protocol import Connection
from harness.script import main

SCRIPT = "redis.call('PUBLISH', ARGV[1], 'first') return redis.call('INCR', KEYS[1])"


class Stall(Proxy):
    """Holds back only the connections that carry the message, so that the nodes still reach each other."""

    @staticmethod
    def pump(source, sink, gate):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if b"first" in data:
                    gate.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def case(lab, control):
    cluster = Cluster(lab, compute=1, mib=48, partitions=8)
    listen = free_address()
    proxy = Stall(listen)
    lab.cleanup.callback(proxy.close)
    near, far = cluster.compute[0], cluster.add(listen, proxy.address)
    cluster.settle()
    (key,), (channel,) = cluster.keys_on(near, 1), cluster.keys_on(far, 1)
    gateway = cluster.start_gateway(near.address)
    subscriber, client = Connection(far.any_key, 30), Connection(gateway.listen, 30)
    subscriber.call("SUBSCRIBE", channel)
    proxy.requests.clear()
    reply = client.call("EVAL", SCRIPT, 1, key, channel)
    assert reply == 1, reply
    if not control:
        gateway.signal(signal.SIGKILL)
    time.sleep(0.1)
    proxy.sever()
    time.sleep(5)
    Connection(far.any_key).call("PUBLISH", channel, "second")
    try:
        heard = subscriber.read()[-1]
    except (EOFError, ConnectionError):
        return "the subscriber was disconnected"
    return judge(heard == b"first", f"the script was answered, and the subscriber's next message was {heard!r}")


main(case)
