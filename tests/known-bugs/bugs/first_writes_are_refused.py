"""A living client of a new gateway sends `SELECT n`, and then a small INCR every 5 ms, reading all the while (as ioredis does).
--sync=MS makes every journal sync that slow. --freeze-memory / --kill-catalog are single faults. --bulk sends 2,000 SETs of 100 bytes at once.
Right: all are answered, with no error. --control: the gateway has used the database before."""

import contextlib
import sys
import threading
import time
from collections import Counter

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main

opt = dict((a.split("=") + [""])[:2] for a in sys.argv[2:])


def case(lab, control):
    c = Cluster(lab, compute=0, mib=32)
    if "--sync" in opt:
        shim = lab.shim("stall")
        for n in c.memory:
            n.kill()
            n.env = {"LD_PRELOAD": shim, "STALL_DIR": str(n.disk), "STALL_FROM": "0", "STALL_TO": "0"}
            n.start()
    [c.add() for _ in range(3)]
    c.settle(40)
    if "--sync" in opt:
        for n in c.memory:
            (n.disk / "journal-sync").write_text(opt["--sync"])
    catalog = c.owner("16")
    dbs = [d for d in range(1, 16) if c.owner(str(d)) is not catalog][:3]
    gw = c.start_gateway().listen
    seen = []
    if control:
        for db in dbs:
            Connection(gw).pipeline([("SELECT", db), ("SET", "w", 1)])
    if "--kill-catalog" in opt:
        catalog.kill()
    if "--freeze-memory" in opt:
        c.memory[int(opt["--freeze-memory"])].freeze()
    for db in dbs:
        k = Connection(gw)
        k.call("SELECT", db)
        count = 2000 if "--bulk" in opt else 200

        def send():
            with contextlib.suppress(OSError):
                if "--bulk" in opt:
                    return k.send([("SET", i, "x" * 100) for i in range(count)])
                for i in range(count):
                    k.send([("INCR", i)])
                    time.sleep(0.005)

        t = threading.Thread(target=send)
        t0 = time.time()
        t.start()
        r = k.read_some(1)
        first = time.time() - t0
        r += k.read_some(count - 1)
        t.join()
        seen.append((round(first, 2), count - len(r), dict(Counter(x for x in r if isinstance(x, Error)))))
    return judge(
        all(not a and not b for _, a, b in seen), f"(first reply after, unanswered, errors) by database: {seen}"
    )


main(case)
