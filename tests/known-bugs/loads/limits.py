"""Keeps one owner at a limit of its memory or time, beside light clients of its other keys, and counts every outcome.

Settings, as NAME=VALUE after the program:
  heavy=write|read|script|aside  clients=60  size=4000000  rate=0 (bytes a second that each reader takes; 0 is any)
  loops=20000000 (of a script)  via=owner|other  event=none|join|leave|stall|freeze-other|kill-other|hang-ups
  seconds=10  threads=1  tls=0  probes=1 (0 leaves out the light clients)  values=1 (that each reader pipelines)
Afterwards every kind of light request must be quick again, or some charge was not given back.
"""

import collections
import contextlib
import os
import random
import signal
import sys
import time

from harness.checks import Crew, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, Error, encode
from harness.script import main

SET = dict(heavy="write", clients=60, size=4_000_000, rate=0, loops=20_000_000, via="owner", event="none")
SET |= dict(seconds=10, threads=1, tls=0, probes=1, values=1)
for name, _, value in (word.partition("=") for word in sys.argv[2:]):
    SET[name] = type(SET[name])(value)
SCRIPTS = {
    "script": "local s = string.rep('x', ARGV[2]) for i = 1, ARGV[1] do end return redis.call('INCR', KEYS[1])",
    "aside": """local t = {} for i = 1, 20000 do t['k' .. i] = i end local s = string.rep('x', 6e6)
        for i = 1, 200 do pcall(function() redis.call('INCR', KEYS[1]) error('no') end) end
        for i = 1, ARGV[1] do end return #s""",
}


def read(connection, rate):
    if not rate or connection.input.peek(1)[:1] != b"$":
        return connection.read()
    left = int(connection.input.readline()[1:]) + 2
    while left > 0:
        piece = connection.input.read(min(left, rate // 20))
        if not piece:
            raise ConnectionError
        left -= len(piece)
        time.sleep(0.05)
    return None


def case(lab, _):
    cluster = Cluster(lab, compute=0, mib=384, tls=bool(SET["tls"]))
    env = {"TENURE_THREADS": str(SET["threads"])}
    owner, other = cluster.add(env=env, cache="64MiB"), cluster.add(env=env, cache="64MiB")
    cluster.settle()
    keys = cluster.keys_on(owner, SET["clients"] + 20)
    light, keys = keys[:20], keys[20:]
    big = os.urandom(SET["size"])
    if SET["heavy"] in ("read", "write"):
        keys = keys[:8]
    with Connection(owner.any_key, 20, cluster.tls) as first:
        for key, size in zip(light, [10, 2000, 300_000] * 2, strict=False):
            first.call("SET", key, b"v" * size)
        for key in keys if SET["heavy"] == "read" else []:
            first.call("SET", key, big)
    seen, worst = collections.defaultdict(collections.Counter), collections.defaultdict(float)

    def client(name, node, command, is_heavy=False):
        count = SET["values"] if is_heavy else 1
        held, request = [], encode([command] * count)

        def step():
            began = now()
            try:
                held[:] = held or [Connection(node.any_key, 19, cluster.tls)]
                if is_heavy and SET["event"] == "hang-ups" and random.random() < 0.5:
                    held[0].socket.sendall(request[: random.choice([len(request), random.randrange(len(request))])])
                    time.sleep(random.random() * 0.3)
                    return held.pop().close()
                held[0].socket.sendall(request)
                replies = [read(held[0], SET["rate"] * is_heavy) for _ in range(count)]
                outcome = next((reply[:44] for reply in replies if isinstance(reply, Error)), "ok")
            except OSError as error:
                outcome = type(error).__name__
                with contextlib.suppress(IndexError):
                    held.pop().close()
                time.sleep(0.1)
            seen[name][outcome] += 1
            worst[name] = max(worst[name], now() - began)

        return step

    def probes(crew, prefix=""):
        for at, (where, node) in enumerate((("owner", owner), ("other", other))):
            if not node.running():
                continue
            for number, size in enumerate(("10", "2k", "300k")):
                crew.repeat(client(f"{prefix}{where} get {size}", node, ["GET", light[3 * at + number]]), 0.05)
            crew.repeat(client(f"{prefix}{where} set 10", node, ["SET", light[6 + at], 1]), 0.05)
            crew.repeat(client(f"{prefix}{where} set 300k", node, ["SET", light[8 + at], b"v" * 300_000]), 0.2)
            crew.repeat(client(f"{prefix}{where} eval", node, ["EVAL", "return 1", 1, light[10 + at]]), 0.05)

    with Crew() as crew:
        if SET["probes"]:
            probes(crew)
        for number in range(SET["clients"]):
            key = keys[number % len(keys)]
            command = {"write": ["SET", key, big], "read": ["GET", key]}.get(SET["heavy"])
            command = command or ["EVAL", SCRIPTS[SET["heavy"]], 1, key, SET["loops"], SET["size"]]
            crew.repeat(client("heavy", owner if SET["via"] == "owner" else other, command, True))
        time.sleep(3)
        if SET["event"] == "join":
            cluster.add(env=env)
        elif SET["event"] == "leave":
            owner.signal(signal.SIGTERM)
        elif SET["event"] == "kill-other":
            other.kill()
        elif SET["event"] in ("stall", "freeze-other"):
            nodes = cluster.memory if SET["event"] == "stall" else [other]
            for node in nodes:
                node.freeze()
            time.sleep(2 if SET["event"] == "stall" else 6)
            for node in nodes:
                node.signal(signal.SIGCONT)
        time.sleep(max(0, SET["seconds"] - 3))
    time.sleep(1)
    with Crew() as crew:
        probes(crew, "after: ")
        time.sleep(1)
    for name in sorted(seen):
        if not name.startswith("after") or worst[name] > 0.3 or set(seen[name]) != {"ok"}:
            print(f"{name:22} worst {worst[name]:6.2f} s  {dict(seen[name])}")
    for node in cluster.compute:
        lines = [line for line in node.log.read_text().splitlines() if " INFO " not in line]
        print(node.listen, "exit", node.process.poll(), "peak", node.peak_mib(), "now", node.status("VmRSS"), end=" ")
        print(len(lines), "warnings", [line[:170] for line in lines[:2]])
    failing = [name for name in seen if name.startswith("after") and set(seen[name]) != {"ok"}]
    crashed = [node.listen for node in cluster.compute if node.process.poll() not in (None, 0, -signal.SIGKILL)]
    has_gone = SET["event"] in ("leave", "kill-other")
    return judge(not crashed and (has_gone or not failing), f"crashed: {crashed}; still failing: {failing}")


main(case)
