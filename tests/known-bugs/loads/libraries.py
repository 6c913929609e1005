"""Runs go-redis and redis-rs through events, and counts what they saw: BINARY EVENT,... 'go|rust MODE WORKERS TAGS KINDS'...

An event is joinN, leaveN, restart, kill, freeze, mem, memfreeze, or seconds to wait. The drivers list their modes and kinds.
For example: BINARY join,leave,kill 'go default 4 200 incr,pipe,tx,watch' 'rust default 4 200 incr,pipe30'
"""

import collections
import os
import random
import re
import signal
import subprocess
import sys
import time

from harness.checks import judge
from harness.cluster import Cluster
from harness.libraries import go_driver, rust_driver
from harness.network import free_address, text
from harness.script import main


def case(lab, _):
    c = Cluster(lab, compute=0, partitions=int(os.environ.get("PARTS", 64)), mib=256)
    apps = []
    left = []

    def add():
        return c.add(
            free_address(os.environ.get("HOST", "127.0.0.1")), env={"TENURE_THREADS": os.environ.get("THREADS", "1")}
        )

    [add() for _ in range(3)]
    c.settle()
    for i, a in enumerate(sys.argv[3:]):
        p, mode, *r = a.split()
        f = lab.folder / f"app{i}"
        apps.append(
            (
                a,
                f,
                lab.spawn(
                    go_driver("load") if p == "go" else rust_driver(),
                    text(c.compute[0].any_key if mode == "anykey" else c.compute[0].address),
                    mode,
                    *r,
                    stdin=subprocess.PIPE,
                    stdout=f.open("w"),
                ),
            )
        )
    time.sleep(2)
    ev = [(0, "start")]
    for n, e in enumerate(sys.argv[2].split(",")):
        ev.append((time.time(), f"{n}:{e}"))
        others = [x for x in c.live()[1:] if x not in left]
        if e.startswith("join"):
            [add() for _ in range(int(e[4:] or 1))]
            time.sleep(3)
        elif e.startswith("leave"):
            for x in random.sample(others, int(e[5:] or 1)):
                x.signal(signal.SIGTERM)
                left.append(x)
            time.sleep(3)
        elif e == "restart":
            x = random.choice(others)
            x.signal(signal.SIGTERM)
            x.process.wait(95)
            x.start()
            time.sleep(3)
        elif e == "kill":
            random.choice(others).kill()
            time.sleep(4)
        elif e == "freeze":
            x = random.choice(others)
            x.freeze()
            time.sleep(1)
            x.signal(signal.SIGCONT)
            time.sleep(3)
        elif e == "mem":
            x = random.choice(c.memory)
            x.kill()
            time.sleep(1)
            x.start()
            time.sleep(3)
        elif e == "memfreeze":
            x = random.choice(c.memory)
            x.freeze()
            time.sleep(2)
            x.signal(signal.SIGCONT)
            time.sleep(2)
        else:
            time.sleep(float(e))
    for a, f, p in apps:
        p.stdin.close()
    wrong = set()
    for a, f, p in apps:
        p.wait(30)
        print("==", a)
        k = collections.Counter()
        ex = {}
        for line in f.read_text().splitlines():
            t, kind, what, d = line.split("\t", 3)
            e = [x for s, x in ev if s <= float(t)][-1]
            key = (e, kind, what, re.sub(r"\d+", "N", d)[:70] if what.startswith("error") else "")
            k[key] += 1
            ex.setdefault(key, d)
        for key, n in k.items():
            print(n, *key[:3], ex[key][:170])
        wrong |= {key[:3] for key in k if key[2].isupper()}
    return judge(not wrong, f"wrong: {sorted(wrong)}; unknown_outcomes {c.reading('unknown_outcomes')}")


main(case)
