"""A cluster under checked load, through power cuts with torn sectors (power.c) on one, two or
all machines, and backups across them. With OLD_BINARY it begins as that release, and is upgraded through such cuts."""

import collections
import contextlib
import os
import random
import subprocess
import time

from harness.backups import read_backup
from harness.checks import Bug, Crew, now
from harness.cluster import Cluster
from harness.disks import lose_cache
from harness.network import text
from harness.node import kill_together
from harness.script import main
from harness.verbs import connect, last_words
from harness.versions import Versions


def case(lab, control):
    E = os.environ.get
    rng = random.Random(int(E("SEED", 1)))
    end = now() + int(E("DURATION", 80))
    old = E("OLD_BINARY")
    new, lab.binary = lab.binary, old or lab.binary
    site = Cluster(lab, compute=0, memory=int(E("N", 3)), mib=64, partitions=32, init_args=E("INIT", "").split())
    shim = lab.shim("power")
    stats = collections.Counter()

    def start(m, **more):
        m.env = {"LD_PRELOAD": shim, "POWER_DIR": str(m.disk), "POWER_SLOW": "20000", **more}
        m.start()

    def cut(ms, compute=False):
        cs = site.live() if compute else []
        kill_together(ms + cs)
        stats["cuts"] += len(ms)
        for m in ms:
            stats["torn"] += bool(lose_cache(m.disk, rng))
        return len(cs)

    def bumpy_start(m):
        for _ in range(rng.choice([0, 0, 1, 3])):
            start(m, POWER_KILL_ANY=str(rng.randint(1, 7)))
            with contextlib.suppress(subprocess.TimeoutExpired):
                if m.process.wait(0.5) != -9:
                    raise Bug(last_words(m))
            cut([m])
        start(m)
        if not connect(m):
            raise Bug(last_words(m))

    for m in site.memory:
        m.kill()
        start(m)
    site.start_compute(2)
    with Crew() as crew:
        load = Versions(site, crew, 2000, 8000)
        if old:
            time.sleep(4)
            cut(site.memory, True)
            lab.binary = new
            for m in site.memory:
                m.command[0] = lab.binary
                bumpy_start(m)
            for _ in range(3):
                p = site.background("migrate", "--pool", site.pool, "--wait", "0s")
                time.sleep(rng.uniform(0.6, 0.75))
                ms = rng.sample(site.memory, rng.randint(1, 3))
                cut(ms)
                p.kill()
                for m in ms:
                    bumpy_start(m)
            site.tool("migrate")
            site.start_compute(2)
            site.background("repair", "--watch", "--pool", site.pool)
        backup, before = None, {}
        while now() < end:
            if not backup or backup.poll() is not None:
                if backup and backup.returncode == 0:
                    got = {k.decode(): v for k, _, _, v in read_backup(lab.folder / "b")}
                    (lab.folder / "b").unlink()
                    stats["backups"] += 1
                    for k, least in before.items():
                        if (
                            k not in got
                            or int(got[k].split(b"/")[1]) < least
                            or got[k] != load.value(k, int(got[k].split(b"/")[1]))
                        ):
                            raise Bug(f"the backup has {got.get(k)!r:.40} for {k}, after {least}")
                elif backup:
                    stats["failed backups"] += 1
                before = {k: min(list(v)) for k, v in load.may.items()}
                backup = site.background(
                    "backup", str(lab.folder / "b"), "--cluster", text(site.live()[0].address), "--rate", "8MiB"
                )
            time.sleep(rng.uniform(0.2, 2))
            ms = rng.sample(site.memory, rng.randint(1, len(site.memory)))
            cs = site.live() if rng.random() < 0.4 else []
            cut(ms, bool(cs))
            steps = [lambda m=m: bumpy_start(m) for m in ms] + [c.start for c in cs]
            rng.shuffle(steps)
            for step in steps:
                step()
                time.sleep(rng.random() * 0.2)
            stats["rounds"] += 1
            if crew.errors:
                break
            for n in site.memory + cs:
                if not n.running():
                    raise Bug("a node exited: " + last_words(n))
    load.verify()
    done = site.attempt("check")
    if done.returncode:
        raise Bug(done.stdout[-500:])
    return f"{dict(stats)} {load.report()}"


main(case)
