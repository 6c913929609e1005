"""A pool of one copy gets one damaged place at a time. A backup must fail or be exact."""

import collections
import os
import random
import re
import subprocess

from harness.backups import read_backup
from harness.checks import Failure, judge, now, wait_for
from harness.clients import Client
from harness.cluster import Cluster
from harness.disks import MIB
from harness.network import text
from harness.script import main
from harness.verbs import connect


def case(lab, control):
    E = os.environ.get
    rng = random.Random(int(E("SEED", 1)))
    end = now() + int(E("DURATION", 60))
    stats = collections.Counter()
    site = Cluster(lab, compute=0, memory=1, mib=16, partitions=2, init_args=["--copies=1", "--segment-size=32KiB"])
    site.start_compute(1)
    values = {}
    c = Client(site)
    m, n = site.memory[0], site.compute[0]
    for i in range(12):
        new = {
            f"k{rng.randrange(5000)}": rng.randbytes(
                rng.choice([20, 20, 500, 500, 100000 if rng.random() < 0.01 else 9])
            )
            for _ in range(2000)
        }
        c.load(new)
        values |= new
        gone = rng.sample(sorted(values), 200)
        c.many([("DEL", k) for k in gone])
        [values.pop(k) for k in gone]
    for i in range(200):
        values[f"k{i}"] = b"last"
        c.call("SET", f"k{i}", b"last")
    n.kill()
    v = connect(m)
    good = b"".join(v.read(a * MIB, MIB) for a in range(16))
    wanted = {k.encode(): x for k, x in values.items()}
    used = [a for a in range(0, 16 * MIB, 512) if any(good[a : a + 512])]
    last = [x.start() for x in re.finditer(b"last", good)]
    while now() < end:
        a = rng.choice(used) if rng.random() < 0.6 else rng.choice(last) // 512 * 512
        how = rng.choice(["zero", "zero4k", "noise"])
        if a < 8192:
            continue
        v.write(
            [(i * MIB, MIB, good[i * MIB : (i + 1) * MIB]) for i in range(16)]
            + [
                (a, 512, rng.randbytes(512))
                if how == "noise"
                else (a, 512, b"")
                if how == "zero"
                else (a // 4096 * 4096, 4096, b"")
            ]
        )
        for _ in range(17):
            v.reply()
        n.start()
        try:
            wait_for(lambda: site.slots(n), "slots", 4)
            d = lab.attempt(lab.binary, "backup", "b", "--cluster", text(n.address), seconds=3)
            if d.returncode == 0:
                got = {k: x for k, _, _, x in read_backup(lab.folder / "b")}
                (lab.folder / "b").unlink()
                if got != wanted:
                    bad = [k for k in wanted | got if got.get(k) != wanted.get(k)]
                    print(
                        how,
                        a,
                        "WRONG",
                        len(bad),
                        bad[:3],
                        repr(site.ask(n, "GET", bad[0]))[:80],
                        "end of log" if b"last" in good[a // 4096 * 4096 :][:4096] else "",
                        site.attempt("check").returncode,
                        flush=True,
                    )
                    stats["wrong"] += 1
            stats[d.returncode] += 1
        except (Failure, subprocess.TimeoutExpired):
            stats["waits"] += 1
        n.kill()
    return judge(not stats["wrong"], str(stats))


main(case)
