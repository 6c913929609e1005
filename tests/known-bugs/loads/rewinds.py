"""Archives a load through faults, then rewinds half its keys to many seconds while the rest are written: BINARY [SEED] [SECONDS].

Each group of keys has every type, and its contents follow from its counter. After a rewind, the counter must have every step
that was answered before that second and none that was sent after it, and the other keys must agree with it.
Compute nodes, memory nodes and two archivers are killed and paused meanwhile. Seconds in a gap are only counted.
"""

import contextlib
import random
import signal
import sys
import threading
import time
from collections import Counter

from harness.checks import check, judge
from harness.fleet import Fleet
from harness.network import text
from harness.protocol import Connection, Error
from harness.script import main

NAMES = ("count", "hash", "list", "set", "zset", "stream", "odd", "large")
STEP = """local n = redis.call('INCR', KEYS[1])
redis.call('HSET', KEYS[2], n % 300, n)
redis.call('RPUSH', KEYS[3], n) redis.call('LTRIM', KEYS[3], -200, -1)
redis.call('SADD', KEYS[4], n) redis.call('SREM', KEYS[4], n - 200)
redis.call('ZADD', KEYS[5], n, n % 200)
redis.call('XADD', KEYS[6], 'MAXLEN', 50, n .. '-1', 'n', n)
if n % 2 == 1 then redis.call('SET', KEYS[7], n, 'EXAT', 4000000000 + n) else redis.call('DEL', KEYS[7]) end
if n % 100 == 1 then redis.call('SET', KEYS[8], string.rep('x', 40000) .. n) end
return n"""
READ = """return {redis.call('GET', KEYS[1]), redis.call('HVALS', KEYS[2]), redis.call('LRANGE', KEYS[3], 0, -1),
redis.call('SMEMBERS', KEYS[4]), redis.call('ZRANGE', KEYS[5], 0, -1), redis.call('XRANGE', KEYS[6], '-', '+'),
redis.call('EXPIRETIME', KEYS[7]), redis.call('GET', KEYS[8])}"""
seen = Counter()


class Group:
    def __init__(self, name):
        self.keys, self.steps = [f"{name}:{{{name}}}{kind}" for kind in NAMES], []

    def write(self, fleet, stop):
        while not stop.wait(0.02):
            with contextlib.suppress(OSError, IndexError), Connection(random.choice(fleet.live()).any_key, 30) as c:
                while not stop.wait(0.003):
                    sent, n = time.time(), c.call("EVAL", STEP, len(NAMES), *self.keys)
                    seen[n.split()[0] if isinstance(n, Error) else "steps"] += 1
                    if isinstance(n, Error):
                        break
                    self.steps.append((n, sent, time.time()))

    def verify(self, fleet, second):
        with Connection(fleet.live()[0].any_key) as c:
            reply = c.call("EVAL", READ, len(NAMES), *self.keys)
        check(not isinstance(reply, Error), reply)
        count, fields, items, members, ranked, entries, deadline, large = reply
        n = int(count or 0)
        least = max((step for step, _, answered in self.steps if answered < second), default=0)
        beyond = min((step for step, sent, _ in self.steps if sent > second), default=n + 1)
        judge(least <= n < beyond, f"at {second}, {self.keys[0]} is {n}, not from {least} to below {beyond}")

        def last(most):
            return list(range(max(1, n - most + 1), n + 1))

        got = [sorted(map(int, fields)), [*map(int, items)], sorted(map(int, members)), [*map(int, ranked)]]
        got += [[int(entry[1][1]) for entry in entries], deadline, large]
        wanted = [last(300), last(200), last(200), [step % 200 for step in last(200)], last(50)]
        wanted += [4_000_000_000 + n if n % 2 else -2, b"x" * 40000 + b"%d" % (n - (n - 1) % 100) if n else None]
        for name, it, right in zip(NAMES[1:], got, wanted):
            judge(it == right, f"at {second}, the {name} of {self.keys[0]} does not agree with {n}: {it!s:.200}")
        seen["groups compared"] += 1


def case(lab, _):
    rng, seconds = random.Random(int([*sys.argv, 1][2])), int([*sys.argv, 40, 40][3])
    fleet = Fleet(lab, compute=0, mib=128, partitions=8, init_args=["--segment-size", "128KiB"])
    fleet.start_compute(3)
    url, cluster = str(lab.folder / "archive"), ["--cluster", ",".join(text(node.listen) for node in fleet.compute)]
    log = (lab.folder / "archivers.log").open("a")

    def archiver():
        return lab.spawn(lab.binary, "archive", url, *cluster, stdout=log, stderr=log)

    archivers, stops = [archiver(), archiver()], [threading.Event(), threading.Event()]
    halves, threads = [[Group(f"{half}{n}") for n in range(8)] for half in ("back", "on")], [[], []]
    for groups, stop, running in zip(halves, stops, threads):
        lab.cleanup.callback(stop.set)
        running += [threading.Thread(target=group.write, args=(fleet, stop)) for group in groups]
    for thread in threads[0] + threads[1]:
        thread.start()
    time.sleep(5)
    began = time.time()
    while time.time() < began + seconds:
        fault = rng.choice(["kill", "kill", "pause", "leave", "restart", "kill archiver", "pause archiver"])
        seen[fault] += 1
        node, which = rng.choice(fleet.memory if fault == "restart" else fleet.compute), rng.randrange(2)
        if fault == "kill archiver":
            archivers[which].kill()
            archivers[which] = archiver()
        elif fault.startswith("pause"):
            send = node.signal if fault == "pause" else archivers[which].send_signal
            send(signal.SIGSTOP)
            time.sleep(rng.uniform(0.1, 1 if fault == "pause" else 5))
            send(signal.SIGCONT)
        else:
            node.drain() if fault == "leave" else node.kill()
            time.sleep(rng.random())
            node.start()
        time.sleep(rng.uniform(0.3, 1))
        fleet.wait_safe()
    stops[0].set()
    for thread in threads[0]:
        thread.join()
    fleet.settle()
    for second in rng.sample(range(int(began), int(began) + seconds), min(seconds, 20)):
        done = lab.attempt(lab.binary, "rewind", "--from", url, "--to", str(second), "--match", "back*", *cluster)
        seen["rewinds" if done.returncode == 0 else f"refused: {done.stderr[-200:]}"] += 1
        for group in halves[0] if done.returncode == 0 else []:
            group.verify(fleet, second)
    stops[1].set()
    for thread in threads[1]:
        thread.join()
    for group in halves[1]:
        numbers = [step for step, _, _ in group.steps]
        judge(numbers == sorted(set(numbers)), f"{group.keys[0]} went back")
        group.verify(fleet, time.time())
    check(seen["rewinds"], f"no rewind was done: {dict(seen)}")
    fleet.tool("check")
    return str(dict(seen))


main(case)
