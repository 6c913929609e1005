"""Restores and imports, one after another, each through one kind of fault. Each must exit 0 and leave an exact copy.

Settings are NAME=VALUE words: seed, seconds, keys, threads, modes (as plain,overwrite), faults (as kill,cut), and
app (scan lists keys meanwhile; write deletes or replaces each key that it sees restored).
"""

import signal
import time

from harness.backups import read_backup
from harness.checks import Crew, judge, now, wait_for
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.protocol import Connection, Error, Pinned
from harness.script import main
from harness.valkey import start_valkey
from loads.operators import RANDOM, SET

KEYS, APP = int(SET.get("keys", "30000")), SET.get("app")
MODES = SET.get("modes", "plain,overwrite,missing,import,import-overwrite").split(",")
FAULTS = SET.get("faults", "kill,freeze,pause,cut,leave,memory,all-memory,stall-memory,cut-pool").split(",")


def writes(tag, step):
    for n in range(0, KEYS, step):
        key, value = f"k{n}", f"{tag}{n}:" + "x" * (1_000_000 if n % 5000 == 8 else n % 300)
        yield ("HSET", key, "a", value, "b", n) if n % 7 == 0 else ("SET", key, value)
        if n % 5 == 0:
            yield ("PEXPIREAT", key, 4_000_000_000_000 + n)


def send(address, commands):
    commands = list(commands)
    with Connection(address, 30) as connection:
        for start in range(0, len(commands), 2000):
            while any(isinstance(reply, Error) for reply in connection.pipeline(commands[start : start + 2000])):
                time.sleep(0.1)


def add(site):
    listen = free_address()
    front = site.lab.proxy(listen)
    node = site.add(
        listen, front.address, proxied="cut-pool" in FAULTS, env={"TENURE_THREADS": SET.get("threads", "1")}
    )
    node.front = front


def strike(site, fault):
    node = RANDOM.choice(site.compute[1:])
    if fault == "kill":
        node.kill()
        node.start()
    elif fault == "leave":
        node.drain()
        node.start()
    elif fault == "cut":
        for _ in range(10):
            RANDOM.choice([node.front.replies, node.front.requests]).clear()
            time.sleep(0.05)
            node.front.sever()
            time.sleep(0.1)
    elif fault == "cut-pool":
        [proxy.replies.clear() for proxy in node.proxies]
        time.sleep(RANDOM.choice([1, 4]))
        [proxy.sever() for proxy in node.proxies]
    elif fault in ("memory", "all-memory"):
        nodes = site.memory if fault == "all-memory" else [RANDOM.choice(site.memory)]
        [node.kill() for node in nodes]
        time.sleep(RANDOM.choice([3.5, 6, 8]) if fault == "all-memory" else 0.5)
        [node.start() for node in nodes]
    elif fault != "none":
        nodes = site.memory if fault == "stall-memory" else [node]
        [node.freeze() for node in nodes]
        time.sleep({"pause": 0.3, "freeze": 6.5, "stall-memory": 8}[fault])
        [node.signal(signal.SIGCONT) for node in nodes]


def case(lab, _):
    site, source = Cluster(lab, compute=0, mib=192, partitions=16), start_valkey(lab)
    [add(site) for _ in range(3)]
    site.start_compute(0)
    first, path, log = site.compute[0], lab.folder / "backup", lab.folder / "tool.log"
    seed = ("--cluster", text(first.listen))

    def contents(path):
        path.unlink(missing_ok=True)
        lab.run(lab.binary, "backup", str(path), *seed)
        return {key: rest for key, *rest in read_backup(path)}

    send(source, writes("new", 1))
    send(first.any_key, writes("new", 1))
    saved, deadline, runs, bad = contents(path), now() + int(SET.get("seconds", "60")), 0, []
    while now() < deadline:
        mode, fault, runs = RANDOM.choice(MODES), FAULTS[runs % len(FAULTS)], runs + 1
        send(first.any_key, [("FLUSHALL",)])
        wanted = dict(saved)
        if mode not in ("plain", "import"):
            send(first.any_key, writes("old", 4))
        if mode == "missing":
            wanted |= contents(lab.folder / "other")
        words = ["import", "--from", text(source)] if "import" in mode else ["restore", str(path)]
        words += ["--overwrite"] * ("overwrite" in mode) + ["--only-missing"] * (mode == "missing")
        app, unsure, began = Pinned(first.any_key), set(), now()

        def write():
            keys = [b"k%d" % n for n in RANDOM.sample(range(KEYS), 300)]
            seen = zip(keys, app.ask([("GET", key) for key in keys]))
            keys = [key for key, value in seen if isinstance(value, bytes) and value.startswith(b"new")]
            replies = app.ask([("DEL", key) if key[-1] % 2 else ("SET", key, "app") for key in keys])
            unsure.update(keys)
            for key, reply in zip(keys, replies):
                if not isinstance(reply, Error):
                    unsure.remove(key)
                    wanted[key] = None if key[-1] % 2 else [saved[b"k1"][0], 0, b"app"]

        with Crew() as crew, log.open("w") as output:
            tool = lab.spawn(lab.binary, *words, *seed, stdout=output, stderr=output, env={})
            wait_for(lambda: site.ask(first, "DBSIZE") != 0, "it begins")
            if APP == "scan":
                crew.repeat(lambda: app.ask([("CLUSTERSCAN", 0)] + [("SCAN", 0, "COUNT", 10)]), 0.02)
            elif APP == "write":
                crew.repeat(write)
            time.sleep(RANDOM.uniform(0.03, 0.15))
            was_running = tool.poll() is None
            strike(site, fault)
            status = tool.wait(90)
        app.drop()
        site.start_compute(0)
        got, said = contents(lab.folder / "other"), log.read_text().splitlines()
        wrong = [key for key in wanted | got if key not in unsure and got.get(key) != wanted.get(key)]
        shown = [(key, f"{got.get(key)!s:.30}") for key in wrong[:3]]
        print(mode, fault, was_running, f"{now() - began:.1f} s: exit {status}, {len(wrong)} wrong", shown, flush=True)
        if status:
            print("   ", said[0][:200], said[-1][:300], flush=True)
        if wrong or status:
            bad.append((mode, fault))
    return judge(not bad, f"of {runs} runs, these failed: {bad}")


main(case)
