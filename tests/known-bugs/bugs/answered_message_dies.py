"""A script publishes through a gateway that cannot reach the channel's node. After 8 s the gateway is killed.

Right: the script is not answered, or a subscriber at the channel's node gets the message or is disconnected.
--control lets the gateway live, and then the script must be answered and its message heard.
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
    client.send([("EVAL", SCRIPT, 1, key, channel)])
    time.sleep(8)
    assert Connection(near.any_key).call("GET", key) == b"1"
    if not control:
        gateway.signal(signal.SIGKILL)
    time.sleep(0.1)
    proxy.sever()
    time.sleep(5)
    replies = client.read_some(1)
    if not replies and not control:
        return "the script was not answered"
    Connection(far.any_key).call("PUBLISH", channel, "second")
    try:
        heard = subscriber.read()[-1]
    except (EOFError, ConnectionError):
        return "the subscriber was disconnected"
    return judge((replies, heard) == ([1], b"first"), f"the script got {replies}, and the subscriber {heard!r}")


main(case)
