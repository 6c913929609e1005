"""Checks scans, counts and the order of pipelined reads and writes through random faults: BINARY [name=value ...].

The set of keys never changes in number, so every `DBSIZE` and every complete scan has one right answer. Each writer has
keys of its own, and every reply says which write was the key's last. `SETTINGS` lists the names. `full=1` fills the pool
first. The faults are kills, pauses, leaves, resets and stalls between compute nodes, cuts from the pool, and restarts,
pauses and slow syncs of memory nodes. At the end all keys are flushed during a fault.
"""

import contextlib
import random
import signal
import sys
import threading
import time
from collections import Counter

from harness.checks import Bug, check, now
from harness.network import free_address, text
from harness.protocol import Connection, Error
from harness.script import main
from harness.storage import Store

SETTINGS = {
    "seconds": 40,
    "seed": 1,
    "full": 0,
    "threads": 1,
    "mib": 48,
    "memory": 3,
    "init": "--partitions,16",
    "large": 200_000,
    "cache": "1MiB",
    "faults": "kill,freeze,leave,reset,stall,cut,restart,pause,slow",
}
for word in sys.argv[2:]:
    name, value = word.split("=", 1)
    SETTINGS[name] = type(SETTINGS[name])(value)
SWAP = "local v = redis.call('GET', KEYS[1]) redis.call('MSET', KEYS[1], ARGV[1], KEYS[2], ARGV[1]) return v"
seen, wrong, stop = Counter(), [], threading.Event()


def kind(reply):
    return "".join(c for c in reply[:75] if not c.isdigit())


def number(value):
    return int(value.split(b",")[0]) if value else -1


class Pair:
    """Two keys that are always written together. `open` are writes that may land at any time."""

    def __init__(self, name):
        self.keys, self.now, self.maybe, self.open, self.log = [f"{{{name}}}a", f"{{{name}}}b"], 0, set(), set(), []

    def saw(self, value, what):
        if value != self.now and value not in self.maybe | self.open:
            wrong.append(f"{self.keys[0]} {what} saw {value}, not {self.now} {self.maybe}: {self.log[-8:]}")
        self.now, self.maybe = value, set()


def writer(cluster, pairs):
    serial = 0
    while not stop.is_set():
        node = random.choice(cluster.compute)
        faults, refused, sent = node.faults, set(), []
        with contextlib.suppress(OSError), Connection(random.choice([node.any_key] * 3 + [node.listen]), 15) as c:
            for _ in range(random.choice([3, 30, 100])):
                sent, commands = [], []
                for _ in range(random.choice([1, 4, 40, 150])):
                    pair, how = random.choice(pairs), random.choice(["GET", "MGET", "MSET", "EVAL", "EXEC"])
                    serial += 1
                    a, b = pair.keys
                    v = b"%d," % serial + b"x" * (SETTINGS["large"] if random.random() < 0.004 else 50)
                    words = {
                        "GET": [("GET", a)],
                        "MGET": [("MGET", a, b)],
                        "MSET": [("MSET", a, v, b, v)],
                        "EVAL": [("EVAL", SWAP, 2, a, b, v)],
                        "EXEC": [("MULTI",), ("SET", a, v, "GET", "EX", 999), ("SET", b, v, "GET"), ("EXEC",)],
                    }[how]
                    sent.append((pair, how, serial, len(words)))
                    commands += words
                began, doubted = now(), set()
                c.send(commands)
                while sent:
                    pair, how, n, count = sent[0]
                    reply = [c.read() for _ in range(count)][-1]
                    sent.pop(0)
                    is_write = "GET" not in how
                    pair.log = [*pair.log[-9:], (n, how, str(reply)[:50], node.listen[1], time.strftime("%X"))]
                    if isinstance(reply, Error):
                        seen[kind(reply)] += 1
                        if reply.startswith("UNKNOWN"):
                            doubted = doubted - {pair} if is_write else doubted | {pair}
                        if reply.startswith("UNKNOWN") and is_write:
                            pair.maybe.add(n)
                            if "may yet" in reply:
                                pair.open.add(n)
                        if reply.startswith(("MOVED", "TRYAGAIN")):
                            refused.add(pair)
                        continue
                    seen["answered"] += 1
                    if pair in refused:
                        wrong.append(f"overtook a refusal: {pair.log}")
                    values = [] if how == "MSET" else reply if isinstance(reply, list) else [reply]
                    if len(set(values)) > 1:
                        wrong.append(f"torn: {pair.log}")
                    if values:
                        pair.saw(number(values[0]), how)
                    if is_write:
                        pair.now, pair.maybe = n, set()
                seen["UNKNOWN reads with no such write behind"] += len(doubted)
                if now() - began > 5.5 and node.faults == faults and not node.sick:
                    seen[f"a burst took {now() - began:.0f} s"] += 1
                if stop.is_set():
                    break
                time.sleep(0.01)
        is_healthy = node.faults == faults and not node.sick
        seen["unanswered by a healthy node"] += len(sent) * is_healthy
        for pair, _, n, _ in [] if is_healthy else sent:
            pair.open.add(n)
        time.sleep(0.02)


def anywhere(cluster, *command, port="any_key"):
    while not stop.is_set():
        node = random.choice(cluster.live())
        with contextlib.suppress(OSError), Connection(getattr(node, port), 1) as c:
            reply = c.call(*command)
            if not isinstance(reply, Error):
                return reply
            seen[f"{command[0]} {kind(reply)}"] += 1
        time.sleep(0.02)
    return None


def each_node(cluster):
    """Raises OSError if a call fails."""
    keys = []
    for address in {address for _, _, address in cluster.slots(random.choice(cluster.live()))}:
        cursor = 0
        with Connection(address, 1) as c:
            while cursor != b"0":
                reply = c.call("SCAN", cursor, "COUNT", 1000)
                if isinstance(reply, Error):
                    raise OSError(reply)
                cursor = reply[0]
                keys += reply[1]
    return keys


def scanner(cluster, stable, total):
    while not stop.is_set():
        how, cursor, keys = random.choice(["SCAN", "CLUSTERSCAN", "each node"]), 0, []
        if (count := anywhere(cluster, "DBSIZE")) not in (None, total):
            wrong.append(f"DBSIZE {count}, not {total}")
        if how == "each node":
            try:
                keys = list(set(each_node(cluster)))
            except OSError:
                continue
        while how != "each node" and cursor != b"0":
            port = "any_key" if how == "SCAN" else "listen"
            if not (reply := anywhere(cluster, how, cursor, "COUNT", random.choice([30, 500]), port=port)):
                return
            cursor = reply[0]
            keys += reply[1]
        keys = [key for key in keys if not key.endswith((b"}here", b"}there"))]
        seen[how] += 1
        if sorted(keys) != stable and (keys or how != "each node"):
            wrong.append(f"{how}: {len(keys)} keys of {len(stable)}, {set(keys) ^ set(stable)!s:.200}")
        seen["each node: no key"] += not keys


def renamer(cluster):
    while not stop.is_set():
        with contextlib.suppress(OSError), Connection(random.choice(cluster.live()).any_key, 1) as c:
            ends = random.sample(["here", "there"], 2)
            c.pipeline([("RENAME", *(f"{{r{n}}}{end}" for end in ends)) for n in random.sample(range(200), 30)])
        time.sleep(0.02)


def add(cluster):
    listen = free_address()
    front, links = cluster.lab.proxy(listen), []
    if "cut" in SETTINGS["faults"] and len(cluster.compute) == 1:
        links = [cluster.lab.proxy(node.listen) for node in cluster.memory]
    pool = ",".join(map(text, [link.address for link in links] or [node.listen for node in cluster.memory]))
    flags = ["--pool", pool, "--cache", SETTINGS["cache"], "--threads", str(SETTINGS["threads"])]
    any_key = free_address()
    node = cluster.node(
        ["compute", *flags, "--any-key-listen", text(any_key), "--advertise", text(front.address)], listen
    )
    node.address, node.any_key, node.front, node.proxies = front.address, any_key, front, links
    node.faults, node.sick = 0, False
    node.start()
    cluster.compute.append(node)


def strike(cluster, dice, fault):
    node, memory = dice.choice(cluster.compute), dice.choice(cluster.memory)
    node = cluster.compute[1] if fault == "cut" else node
    span = dice.choice([0.02, 0.15, 0.4, 1, 2.5])
    print(time.strftime("%X"), fault, node.listen[1], memory.listen[1], span, file=cluster.events, flush=True)
    if fault in ("kill", "freeze", "leave", "cut"):
        node.sick = True
        node.faults += 1
    if fault in ("kill", "restart"):
        victim = node if fault == "kill" else memory
        victim.kill()
        time.sleep(span)
        victim.start()
    elif fault in ("freeze", "pause"):
        victim = node if fault == "freeze" else memory
        victim.freeze()
        time.sleep(span)
        victim.signal(signal.SIGCONT)
    elif fault == "leave":
        node.signal(signal.SIGTERM)
        time.sleep(1 + span)
        node.kill()
        node.start()
    elif fault in ("reset", "stall", "cut"):
        for link in node.proxies if fault == "cut" else [node.front] * (fault == "stall"):
            dice.choice([link.requests, link.replies]).clear()
        time.sleep(span)
        for link in node.proxies if fault == "cut" else [node.front]:
            link.sever() if fault == "reset" or dice.random() < 0.5 else link.release()
    elif fault == "slow":
        (cluster.lab.folder / "journal-sync").write_text("60")
        time.sleep(span)
        (cluster.lab.folder / "journal-sync").unlink()
    time.sleep(0.3 + (fault == "restart"))
    node.faults += node.sick
    node.sick = False


def case(lab, _):
    dice = random.Random(SETTINGS["seed"])
    cluster = Store(lab, [SETTINGS["mib"]] * SETTINGS["memory"], SETTINGS["init"].split(","), 0)
    cluster.events = lab.cleanup.enter_context((lab.folder / "events").open("w"))
    shim = lab.shim("stall")
    for node in cluster.memory:
        node.kill()
        node.env = {"LD_PRELOAD": shim, "STALL_DIR": str(lab.folder), "STALL_FROM": "0", "STALL_TO": "0"}
        node.start()
    for _ in range(3):
        add(cluster)
    cluster.await_ok()
    pairs = [[Pair(f"w{w}.{n}") for n in range(12)] for w in range(4)]
    values = {key: b"0," for own in pairs for pair in own for key in pair.keys}
    values |= {f"still{n}": b"s" * dice.choice([10, 500, 5000]) for n in range(3000)}
    cluster.put_all(values | {f"{{r{n}}}here": b"r" * 300 for n in range(200)})
    while SETTINGS["full"]:
        keys = [f"fill{len(values)}.{n}" for n in range(40)]
        replies = cluster.once([("SET", key, b"f" * 10_000) for key in keys])
        check(not any(reply.startswith(("UNKNOWN", "closed")) for reply in replies), "filling is certain")
        values |= {key: b"f" * 10_000 for key, reply in zip(keys, replies) if reply == "OK"}
        if any(reply.startswith("OOM") for reply in replies):
            spared = [values.popitem()[0] for _ in range(SETTINGS["full"] * 100)]
            check(set(cluster.insist(("DEL", key) for key in spared)) == {1}, "a full pool takes deletes")
            break
    stable = sorted(key.encode() for key in values)
    tasks = [(writer, own) for own in pairs] + [(renamer,), (scanner, stable, len(stable) + 200)]
    threads = [threading.Thread(target=task, args=(cluster, *rest), daemon=True) for task, *rest in tasks]
    for thread in threads:
        thread.start()
    end = now() + SETTINGS["seconds"]
    while now() < end and not wrong:
        strike(cluster, dice, dice.choice(SETTINGS["faults"].split(",")))
        seen["faults"] += 1
        wrong.extend(f"{node.log.name} exited" for node in cluster.compute + cluster.memory if not node.running())
    stop.set()
    for thread in threads:
        thread.join()
    cluster.await_ok()
    cluster.map, cluster.connections = [], {}
    for pair in (pair for own in pairs for pair in own):
        pair.saw(number(cluster.insist([("GET", pair.keys[0])])[0]), "the last read")
    bad = cluster.read_all({key: value for key, value in values.items() if key[0] != "{"})
    wrong.extend([f"still keys: {bad!s:.300}"] * any(bad))
    fault, began, reply = threading.Thread(target=strike, args=(cluster, dice, "kill")), now(), None
    threading.Timer(0.05, fault.start).start()
    while reply != "OK" and now() < began + 30:
        with contextlib.suppress(OSError), Connection(random.choice(cluster.live()).any_key, 30) as c:
            reply = c.call("FLUSHALL")
            seen[f"FLUSHALL {kind(reply)}"] += 1
    took = now() - began
    time.sleep(0.1)
    fault.join()
    stop.clear()
    if left := anywhere(cluster, "DBSIZE"):
        wrong.append(f"{left} keys after FLUSHALL: {reply}")
    print(dict(seen), f"flush {took:.1f} s", *wrong[:4], sep="\n")
    if wrong:
        raise Bug(f"{len(wrong)} wrong answers")
    return f"{seen['answered']} answers through {seen['faults']} faults"


main(case)
