"""One memory node through power cuts with torn sectors, checked byte for byte.
SEED, DURATION and OLD_BINARY (begin each life with that release) are in the environment."""

import collections
import os
import random
import shutil
import subprocess
import threading
import time

from harness.checks import Bug, now
from harness.disks import MIB, lose_cache
from harness.script import main
from harness.verbs import connect, last_words, memory_node


def case(lab, control):
    seed = int(os.environ.get("SEED", 1))
    rng = random.Random(seed)
    end = now() + int(os.environ.get("DURATION", 60))
    shim, old, noise, stats = (
        lab.shim("power"),
        os.environ.get("OLD_BINARY"),
        rng.randbytes(5 * MIB),
        collections.Counter(),
    )
    while now() < end:
        mib = rng.choice([1, 8, 8, 24, 64, 210, 300])
        size = mib * MIB
        folder = lab.folder / f"n{next(lab.names)}"
        folder.mkdir()
        node = memory_node(lab, lab.binary, folder, mib)
        model, count, sent, acked = bytearray(size), 0, [], [0]
        olds = rng.randint(1, 3) if old else 0
        stats["disks"] += 1
        for life in range(olds + 7 if old else 25):
            if now() > end:
                break
            node.command[0] = old if life < olds else lab.binary
            node.env = {
                "LD_PRELOAD": shim,
                "POWER_DIR": str(folder),
                "POWER_SLOW": str(rng.choice([0, 0, 3000, 50000])),
                "POWER_LIE": os.environ.get("LIE", "0"),
            }
            how = rng.choice(
                ["sync", "sync", "sync", "early", "time", "fail"]
                + ["early"] * 12 * (olds <= life < olds + 3 and bool(old))
            )
            if how == "sync":
                node.env["POWER_KILL"] = str(rng.randint(4, 30))
            if how == "early":
                node.env["POWER_KILL_ANY"] = str(rng.randint(1, 10))
            if how == "fail":
                node.env["POWER_FAIL"] = str(rng.randint(1, 300))
            node.start()
            v = connect(node)
            where = f"seed {seed}, {mib} MiB, life {life}, {how}"
            if v:
                if not count + acked[0] <= v.count <= count + len(sent):
                    raise Bug(f"{where}: count {v.count} not in {count}+{acked[0]}..{len(sent)}")
                for a, n, b in sent[: v.count - count]:
                    model[a : a + n] = b.ljust(n, b"\0")
                count, sent, acked = v.count, [], [0]
                try:
                    if rng.random() < 0.6:
                        for a in range(0, size, MIB):
                            got = v.read(a, MIB)
                            if got != model[a : a + MIB]:
                                bad = [i for i in range(len(got)) if got[i] != model[a + i]]
                                raise Bug(
                                    f"{where}: wrong bytes in MiB {a // MIB}: {len(got)} {len(bad)} {bad[:1]} {bad[-1:]} {got[:40]} {dict(stats)}"
                                )
                        stats["verified"] += 1

                    def receive():
                        try:
                            while True:
                                assert v.reply()[0] == 1
                                acked[0] += 1
                        except OSError:
                            pass

                    t = threading.Thread(target=receive)
                    t.start()
                    stop = now() + rng.random() * (0.5 if how == "time" else 2.5)
                    span = rng.choice([size, size, min(size, MIB), 200000])
                    base = rng.randrange(size - span + 1)
                    tops = rng.choice([[30], [30, 5000], [5000, 140000], [30, 5000, 140000], [4 * MIB, 3000], [140000]])
                    total = 0
                    while now() < stop and total < 250 * MIB:
                        ms = []
                        for _ in range(rng.choice([1, 10, 10 if MIB * 4 in tops else 200])):
                            n = min(rng.randint(1, rng.choice(tops)), span)
                            a = base + rng.randrange(span - n + 1)
                            if rng.random() < 0.3:
                                a -= a % 4096
                                n = min(n + -n % 4096, size - a)
                            k = rng.choice([n, n, n, 0, rng.randint(0, n)])
                            o = rng.randrange(MIB)
                            ms.append((a, n, noise[o : o + k]))
                            total += k
                        sent += ms
                        v.write(ms)
                    if how != "time" and rng.random() < 0.3:
                        wait = now() + 15
                        while acked[0] < len(sent) and node.running():
                            if now() > wait:
                                raise Bug(f"{where}: stuck")
                            time.sleep(0.005)
                    node.kill()
                except TimeoutError:
                    raise Bug(f"{where}: hang")
                except OSError:
                    pass
                try:
                    node.process.wait(5)
                except subprocess.TimeoutExpired:
                    raise Bug(f"{where}: closed but alive")
                if "t" in locals():
                    t.join()
                stats["writes"] += acked[0]
            if node.process.wait() != -9 and not (how == "fail" and "Input/output" in last_words(node)):
                raise Bug(f"{where}: {node.log.read_text()[-600:]}")
            stats["cuts"] += 1
            stats[how] += 1
            stats["torn"] += bool(
                lose_cache(folder, rng, rng.choice([("journal", "image")] * 4 + [(), ("image",), ("journal",)]))
            )
        shutil.rmtree(folder)
    return str(dict(stats))


main(case)
