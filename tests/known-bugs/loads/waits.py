"""Every kind of write waits behind every kind of request, while its client gives up: BINARY [FAULT ...].

Each client closes after 0.25 s, by FIN or reset, and then writes its key through another front. No earlier write may undo that.
The faults are none, node, memory and front. --tls uses TLS.
"""

import collections
import itertools
import signal
import socket
import struct
import sys
import time

from harness.checks import check, judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main

SET = "return redis.call('SET', KEYS[1], 'old')"
LIBRARY = "#!lua name=late\nredis.register_function('old', function(keys) return redis.call('SET', keys[1], 'old') end)"


def writes(key, sha, far):
    return {
        "SET": [("SET", key, "old")],
        "EXEC": [("MULTI",), ("SET", key, "old"), ("EXEC",)],
        "EVALSHA": [("EVALSHA", sha, 1, key)],
        "FCALL": [("FCALL", "old", 1, key)],
        "wide DEL": [("DEL", f"{{{far}}}none", key)],
    }


def waits(key, far, near):
    return {
        "nothing": [],
        "BLPOP": [("BLPOP", f"{{{key}}}none", 0.6)],
        "short BLPOPs": [("BLPOP", f"{{{key}}}none", 0.05)] * 12,
        "XREAD": [("XREAD", "BLOCK", 600, "STREAMS", f"{{{key}}}none", "$")],
        "DBSIZE": [("DBSIZE",)],
        "SCAN": [("SCAN", 0, "MATCH", f"{{{far}}}*")],
        "wide MGET": [("MGET", far, near)],
        "a full window": [("GET", far)] * 300,
        "unread replies": [("GET", f"{{{near}}}large")] * 24,
        "WATCH": [("WATCH", far), ("UNWATCH",)],
        "PUBLISH": [("PUBLISH", far, "x")],
        "a script's message": [("EVAL", "return redis.call('PUBLISH', ARGV[1], 'x')", 1, key, far)],
        "FUNCTION LIST": [("FUNCTION", "LIST")],
        "SUBSCRIBE": [("SUBSCRIBE", far), ("UNSUBSCRIBE",)],
        "WAIT": [("SET", f"{{{far}}}other", 1), ("WAIT", 1, 600)],
    }


def case(lab, _):
    cluster = Cluster(lab, mib=96, partitions=16, tls="--tls" in sys.argv)
    gateways, numbers = [cluster.start_gateway() for _ in range(2)], itertools.count()
    counts, late = collections.Counter(), []

    def connect(address):
        connection = Connection(address, 20, cluster.tls)
        connection.call("CLIENT", "SETNAME", "watch:late")
        return connection

    def run(fault, way, write):
        cluster.settle(40)
        cluster.wait_safe()
        # This slot has the functions.
        slow = cluster.owner("16")
        owner, third = (it for it in cluster.compute if it is not slow)
        (far,), (near,) = cluster.keys_on(slow, 1), cluster.keys_on(owner, 1)
        front, address = {
            "owner": (owner, owner.any_key),
            "forwarder": (third, third.any_key),
            "gateway": (gateways[0], gateways[0].listen),
        }[way]
        other = connect(gateways[1].listen)
        other.call("FUNCTION", "LOAD", "REPLACE", LIBRARY)
        other.call("SET", f"{{{near}}}large", "x" * 1_000_000)
        sha = other.call("SCRIPT", "LOAD", SET)
        kinds = list(itertools.product(waits("", "", ""), ("FIN", "reset")))
        keys = cluster.keys_on(owner, len(kinds), f"{next(numbers)}:%d")
        other.pipeline([("SET", key, "first") for key in keys])
        clients = [connect(address) for _ in kinds]
        for client in clients:
            client.call("SCRIPT", "LOAD", SET)
        victim = {"none": None, "node": slow, "memory": cluster.memory[0], "front": front}[fault]
        if victim:
            victim.freeze()
        for client, key, (wait, _) in zip(clients, keys, kinds):
            client.send(waits(key, far, near)[wait] + writes(key, sha, far)[write])
        time.sleep(0.25)
        for client, (_, close) in zip(clients, kinds):
            if close == "reset":
                client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                client.close()
            else:
                socket.socket.shutdown(client.socket, socket.SHUT_WR)
        other.send([("SET", key, "new", "GET") for key in keys])
        time.sleep(0.3)
        if victim:
            victim.signal(signal.SIGCONT)
        before = [other.read() for _ in keys]
        for client, (_, close) in zip(clients, kinds):
            while close == "FIN" and socket.socket.recv(client.socket, 1 << 20):
                pass
            client.close()
        time.sleep(0.2)
        for kind, was, value in zip(kinds, before, other.pipeline([("GET", key) for key in keys])):
            check(not isinstance(was, Error) and not isinstance(value, Error), f"{kind}: {was}, {value}")
            counts["late" if value != b"new" else "never ran" if was == b"first" else "ran in time"] += 1
            late.extend([(fault, way, write, *kind)] * (value != b"new"))

    faults = [it for it in sys.argv[2:] if not it.startswith("--")] or ["none", "node", "memory", "front"]
    for scene in itertools.product(faults, ("owner", "forwarder", "gateway"), writes("", "", "")):
        run(*scene)
    return judge(not late, f"{dict(counts)} {late[:40]}")


main(case)
