"""One block of the journal, superblock, map or index is damaged. The node must refuse, exit, or be exact."""

import collections
import os
import random
import shutil
import time

from harness.checks import Bug, now
from harness.disks import MIB
from harness.script import main
from harness.verbs import connect, memory_node


def case(lab, control):
    rng, end, stats = random.Random(int(os.environ.get("SEED", 1))), now() + 45, collections.Counter()
    while now() < end:
        node = memory_node(lab, lab.binary, lab.folder / f"n{next(lab.names)}", 8)
        node.start()
        v = connect(node)
        model = bytearray(8 * MIB)
        for _ in range(rng.randint(50, 600)):
            ms = [(rng.randrange(8 * MIB - n), n, rng.randbytes(n)) for n in [rng.randint(1, 20000) for _ in range(8)]]
            v.write(ms)
            for a, n, b in ms:
                v.reply()
                model[a : a + n] = b
        time.sleep(0.4)
        node.kill()
        files = {n: (node.disk / "disk" / n).read_bytes() for n in ("journal", "image")}
        for _ in range(25):
            name, at = rng.choice(
                [("journal", rng.randrange(4096) * 4096)] * 3
                + [
                    ("image", rng.choice([0, 32768])),
                    ("image", 65536 + 8 * MIB + 4096 * rng.randrange(2)),
                    ("image", 65536 + 8 * MIB + 4096 * rng.randrange(2, 34)),
                ]
            )
            for n, b in files.items():
                with open(node.disk / "disk" / n, "r+b") as f:
                    f.write(b)
                    if n == name:
                        f.seek(at)
                        f.write(rng.choice([bytes(4096), rng.randbytes(512)]))
            node.start()
            v = connect(node)
            try:
                for a in range(8 * bool(v)):
                    if v.read(a * MIB, MIB) != model[a * MIB : (a + 1) * MIB]:
                        raise Bug(f"wrong bytes after damage to {name} at {at}")
                stats["exact" if v else "refused"] += 1
            except ConnectionError:
                stats["exited"] += 1
            node.kill()
        shutil.rmtree(node.disk)
    return str(stats)


main(case)
