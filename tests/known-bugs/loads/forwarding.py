"""Clients pipeline APPENDs and long reads of their own keys, and reads of shared keys, through one any-key port. Open
transactions keep its buffers a quarter full, so replies that come early are dropped and read again.

Right: a read shows all earlier writes of its connection, once and in order, and no later or refused one. Shared keys
never go back on a connection.
Settings: FAULTS (a list, or "none"), SECONDS, BALLAST (connections of 15 MB), THREADS, FLUSH.
"""

import collections
import multiprocessing
import os
import random
import signal
import threading
import time

from harness.checks import Bug
from harness.cluster import Cluster
from harness.network import free_address
from harness.protocol import Connection, Error
from harness.script import main

FAULTS = os.environ.get("FAULTS", "blip,blip,replies,sever,pause,pause-front,freeze,pool,kill,leave").split(",")
SECONDS, BALLAST = int(os.environ.get("SECONDS", "40")), int(os.environ.get("BALLAST", "5"))
FLUSH = bool(os.environ.get("FLUSH"))
SHARED = [f"shared:{n}" for n in range(4)]
READS = [
    lambda key: [("GET", key)],
    lambda key: [("GET", key)],
    lambda key: [("MGET", key)],
    lambda key: [("GETRANGE", key, -70_000, -1)],
    lambda key: [("GETRANGE", key, -2000, -1)],
    lambda key: [("EVAL_RO", "return redis.call('GET', KEYS[1])", 1, key)],
    lambda key: [("MULTI",), ("GET", key), ("EXEC",)],
]


def kind(reply):
    return reply[:70] if isinstance(reply, Error) else "ok"


def session(address, name, seen, until):
    keys = [f"{{{name}:{n // 2}}}{n}" for n in range(12)]
    must, may, latest, number = {key: [] for key in keys}, {key: set() for key in keys}, {}, 0
    with Connection(address, 20) as connection:
        starts = [("SET", key, b"." * random.choice([10, 70_000, 70_000, 300_000]), "EX", 60) for key in keys]
        if any(reply != "OK" for reply in connection.pipeline(starts)):
            return
        for _ in range(12):
            plan, share = [], random.choice([0, 0.05, 0.4])
            for _ in range(random.choice([3, 20, 40])):
                key, number = random.choice(keys), number + 1
                if random.random() < share:
                    plan.append((key, number, [("APPEND", key, f",{number}")]))
                elif FLUSH and random.random() < 0.02:
                    plan.append((None, None, [("FLUSHALL",)]))
                else:
                    key = random.choice(SHARED) if random.random() < 0.3 and not FLUSH else key
                    plan.append((key, None, random.choice(READS)(key)))
            connection.send([command for _, _, commands in plan for command in commands])
            began, has_failed = time.time(), False
            for key, written, commands in plan:
                reply = [connection.read() for _ in commands][-1]
                while isinstance(reply, list):
                    reply = reply[0]
                seen[f"{'write' if written else 'read' if key else 'flush'} {kind(reply)}"] += 1
                if isinstance(reply, Error):
                    has_failed = True
                    if not key:
                        return
                    if written and reply.startswith("UNKNOWN"):
                        must[key].append(written)
                        may[key].add(written)
                elif not key:
                    must = {key: [] for key in keys}
                elif written:
                    must[key].append(written)
                else:
                    got = [int(word) for word in (reply or b"").split(b",")[1:]]
                    if key in SHARED:
                        is_right = got >= latest.get(key, [0])
                        expected, latest[key] = latest.get(key), got
                    else:
                        expected = [n for n in must[key] if n in got or n not in may[key]]
                        is_right = got == expected
                    if not is_right:
                        seen[f"WRONG {key} {commands[-1][0]} gave {got[-6:]} for {(expected or [])[-6:]}"] += 1
            seen["pipelines over 5 s"] += time.time() - began > 5
            if has_failed and random.random() < 0.5 or time.time() > until:
                break
            time.sleep(random.choice([0, 0, 0.01]))
        connection.pipeline([("DEL", key) for key in keys])


def clients(address, name, until, results):
    def client(name, seen):
        while time.time() < until:
            try:
                session(address, f"{name}:{random.getrandbits(32)}", seen, until)
            except OSError as error:
                seen[type(error).__name__] += 1
                time.sleep(0.05)

    random.seed()
    counts = [collections.Counter() for _ in range(1 if FLUSH else 4)]
    threads = [threading.Thread(target=client, args=[f"{name}:{n}", seen]) for n, seen in enumerate(counts)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    results.put(sum(counts, collections.Counter()))


def raise_shared(address, until):
    """Each write adds one, so a late one cannot lower a key."""
    script = "local n = redis.call('INCR', KEYS[2]); redis.call('SETRANGE', KEYS[1], 100000, string.format(',%09d', n))"
    while time.time() < until:
        try:
            with Connection(address, 20) as connection:
                while time.time() < until:
                    replies = connection.pipeline([("EVAL", script, 2, key, f"{{{key}}}n") for key in SHARED])
                    time.sleep(0.005)
                    if any(replies):
                        break
        except OSError:
            time.sleep(0.05)


def case(lab, _):
    cluster, links = Cluster(lab, compute=0, mib=400), {}
    env = {"TENURE_THREADS": os.environ.get("THREADS", "1")}

    def add():
        listen = free_address()
        link = lab.proxy(listen)
        links[cluster.add(listen, link.address, env=env, cache="32MiB")] = link

    front = cluster.add(env=env, cache="32MiB")
    add()
    add()
    cluster.settle()
    with Connection(front.any_key) as connection:
        connection.pipeline([("SET", key, b"." * 100_000 + b",000000000") for key in SHARED])
    ballast = [Connection(front.any_key) for _ in range(BALLAST)]
    for connection in ballast:
        connection.pipeline([("MULTI",)] + [("SET", "ballast", b"b" * 3_000_000)] * 5)
    until, results = time.time() + SECONDS, multiprocessing.Queue()
    workers = [
        multiprocessing.Process(target=clients, args=[front.any_key, n, until, results], daemon=True)
        for n in range(1 if FLUSH else 3)
    ]
    [worker.start() for worker in workers]
    if not FLUSH:
        multiprocessing.Process(target=raise_shared, args=[front.any_key, until], daemon=True).start()
    done = collections.Counter()
    while time.time() < until - 2 and FAULTS != ["none"]:
        time.sleep(random.uniform(0.2, 0.8))
        fault, node = random.choice(FAULTS), random.choice(list(links))
        link, done[fault] = links[node], done[fault] + 1
        if fault in ("blip", "replies", "sever"):
            random.choice(
                {"blip": [link.requests], "replies": [link.replies]}.get(fault, [link.requests, link.replies])
            ).clear()
            time.sleep(random.uniform(0.15, 0.4))
            link.sever() if fault == "sever" else link.release()
        elif fault in ("kill", "leave"):
            node.signal(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
            del links[node]
            add()
        else:
            paused = {"pause-front": [front], "pool": cluster.memory}.get(fault, [node])
            [it.signal(signal.SIGSTOP) for it in paused]
            time.sleep(1 if fault == "freeze" else random.uniform(0.1, 0.4))
            [it.signal(signal.SIGCONT) for it in paused]
    seen = sum((results.get(timeout=SECONDS + 40) for _ in workers), collections.Counter())
    print(dict(done), *(f"{count:8} {what}" for what, count in sorted(seen.items())[:40]), sep="\n")
    print(
        [
            line
            for line in cluster.ask(front, "INFO").decode().split()
            if any(w in line for w in ("forw", "shed", "shared", "hits"))
        ]
    )
    wrong = sum(count for what, count in seen.items() if what.startswith("WRONG"))
    if wrong or any("panicked" in log.read_text() for log in lab.folder.glob("*.log")):
        raise Bug(f"{wrong} wrong reads, or a panic")
    return f"{seen['read ok']} reads agreed with {seen['write ok']} writes"


main(case)
