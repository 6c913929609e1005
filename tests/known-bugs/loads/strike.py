"""Fills a pool (one large partition, many small), strikes it during large writes, checks every answer.

The environment may give SIZES (MiB) and RATES of the memory nodes, FLAGS for `init`, CITY (thousands of keys in the large partition),
SECS, FAULTS, WIPE (the chance of a lost disk after a fault), and OLD_BINARY, an earlier release that fills the pool.
"""

import copy
import os
import random
import shutil
import signal
import threading
import time
from collections import Counter

from harness.checks import Bug, Failure, now
from harness.node import kill_together
from harness.protocol import Error
from harness.script import main
from harness.storage import Store, value_of


def client(pool):
    own = copy.copy(pool)
    own.connections, own.map = {}, []
    return own


env = os.environ.get


class Group:
    def __init__(self, names, sizes):
        self.names, self.sizes, self.now, self.maybe, self.v = names, sizes, None, [], 0

    def val(self, st):
        return st and value_of(f"{self.names[0][-12:]}.{st[0]}", st[1])


wrong, errs = [], Counter()


def put(c, g, delete=False):
    g.v += 1
    st = None if delete else (g.v, random.randint(*g.sizes))
    v = g.val(st)
    cmd = ["DEL", *g.names] if delete else ["MSET", *(w for n in g.names for w in (n, v))]
    t = now()
    (r,) = c.once([cmd])
    if now() - t > 6:
        errs[f"SLOW {cmd[0]} {str(r)[:50]}"] += 1
    if isinstance(r, Error):
        errs[cmd[0] + " " + "".join(x for x in r[:60] if not x.isdigit())] += 1
        if not r.startswith(("MOVED", "TRYAGAIN", "OOM", "CLUSTERDOWN")):
            g.maybe.append(st)
        time.sleep(0.06)
        return r
    if delete and not g.maybe and r != (len(g.names) if g.now else 0):
        wrong.append(f"DEL {g.names[0]} {r} {g.now}")
    g.now = st
    errs["ok " + cmd[0]] += 1


def get(c, g):
    (r,) = c.once([["MGET", *g.names]])
    if isinstance(r, Error):
        time.sleep(0.06)
        return r
    errs["ok MGET"] += 1
    for st in [g.now] + g.maybe:
        if r == [g.val(st)] * len(r):
            if st != g.now:
                g.maybe.remove(st)
                g.now = st
                errs["doubt applied"] += 1
            return
    wrong.append(f"{g.names[0]}: want {g.now} {g.maybe}, got {[x and (x[:24], len(x)) for x in set(r)][:3]}")


def all_of(c, groups, f, patience):
    left, end, last = list(groups), now() + patience, None
    while left and now() < end:
        rest = []
        for g in left:
            if now() > end:
                rest.append(g)
            elif r := f(c, g):
                rest.append(g)
                last = r
            else:
                end = now() + patience
        left = rest
    return left and f"{len(left)} of {len(groups)} groups, as {left[0].names[0]}: {last}"


def case(lab, _):
    new = lab.binary
    if env("OLD_BINARY"):
        lab.binary = env("OLD_BINARY")
    pool = Store(lab, list(map(int, env("SIZES", "64 64 64").split())), env("FLAGS", "--partitions 16").split(), 3)
    c = client(pool)
    city = [Group([f"{{city}}{g}.{n}" for n in range(1000)], (30, 30)) for g in range(int(env("CITY", 300)))]
    small = [Group([f"{{s{g}}}{n}" for n in range(10)], (100, 2000)) for g in range(200)]
    large = [Group([f"large{g}"], (300_000, 3 << 20)) for g in range(9)]
    if bad := all_of(c, city + small + large, put, 8):
        raise Failure(bad)
    fill = []

    def brim():
        fails = 0
        while fails < 2:
            fill.append(Group([f"{{f{len(fill)}}}{n}" for n in range(5)], (20000, 20000)))
            fails += bool(put(c, fill[-1]))

    brim()
    print("full", len(fill), flush=True)
    for m, rate in zip(pool.memory, env("RATES", "400Mbit 10Gbit 800Mbit").split()):
        m.command += ["--bandwidth", rate]
    pool.restart_with(new)
    pool.await_ok()

    def need(bad, what):
        if wrong:
            raise Bug(f"WRONG {what}: {wrong[:3]}")
        if bad:
            print(errs)
            raise Bug(f"{what}: {bad}")

    end, turn = now() + int(env("SECS", 60)), 0
    while now() < end:
        brim()
        turn += 1
        stop = threading.Event()

        def work(groups, stop=stop):
            c = client(pool)
            while not stop.is_set():
                g = random.choice(groups)
                if random.random() < 0.1:
                    get(c, g)
                elif (r := put(c, g)) and r.startswith(("OOM", "TRYAGAIN")):
                    put(c, random.choice(groups), True)

        ts = [
            threading.Thread(target=work, args=(x,), daemon=True)
            for x in (large[:3], large[3:6], large[6:], city, small)
        ]
        for t in ts:
            t.start()
        time.sleep(0.5 + random.random())
        fault, m = random.choice(env("FAULTS", "all both cm freeze twice").split()), random.choice(pool.memory)
        hit = {"all": pool.compute + pool.memory, "both": random.sample(pool.compute, 2) + [m], "freeze": []}.get(
            fault, pool.compute + [m]
        )
        if fault == "freeze":
            m.signal(signal.SIGSTOP)
            time.sleep(random.random() * 2)
            m.signal(signal.SIGCONT)
        kill_together(hit)
        for n in hit:
            if fault == "all" or n is not m:
                n.start()
        if fault == "twice":
            time.sleep(0.5 + random.random() * 1.5)
            kill_together(pool.compute)
            for n in pool.compute:
                n.start()
        t0 = now()
        time.sleep(0.5)
        stop.set()
        for t in ts:
            t.join()
        c = client(pool)
        need(all_of(c, large + small + city[:5], get, 10), f"reads after {fault}")
        took = now() - t0
        need(
            all_of(c, random.sample(small, 20) + random.sample(city, 1), lambda c, g: put(c, g, True), 10),
            f"deletes after {fault}",
        )
        if not m.running():
            m.start()
        time.sleep(1.5)
        line = f"{turn} {fault} {pool.memory.index(m)} read {took:.1f}s"
        if random.random() < float(env("WIPE", 0.4)):
            t0 = now()
            code, said = pool.command("repair", seconds=60)
            need(code and said, "first repair")
            x = random.choice(pool.memory)
            x.kill()
            shutil.rmtree(x.disk)
            x.start()
            line += f" repair {now() - t0:.1f}s wipe {pool.memory.index(x)}"
            if random.random() < 0.5:
                kill_together(pool.compute)
                for n in pool.compute:
                    n.start()
            need(all_of(client(pool), large + small + city + fill, get, 10), "reads after a lost disk")
            t0 = now()
            code, said = pool.command("repair", seconds=60)
            line += f" repair {now() - t0:.1f}s"
            need(code and said, "repair of the empty disk")
        print(line, flush=True)
        need([n.log.name for n in pool.compute + pool.memory if not n.running()], "exited")
        c = client(pool)
        all_of(c, [g for g in small if not g.now], put, 0.3)
    print(dict(errs))
    every = large + small + city + fill
    need(all_of(c, every, get, 10), "last reads")
    need(all_of(c, every, lambda c, g: put(c, g, True), 15), "last deletes")
    need(all_of(c, large + small, put, 15), "puts after deletes")
    need(all_of(c, every, get, 10), "last reads")
    return f"{turn} strikes"


main(case)
