"""Fills the disk under a running memory node, and then scatters writes. Needs root.

It tries ext4 and XFS, with a plain directory, one that was copied away and back, and one with a copy beside it.
"""

import os
import random
import shutil
import time

from harness.checks import Bug
from harness.disks import file_system, fill, free
from harness.script import main, unshare
from harness.verbs import connect, last_words, memory_node


def scatter(lab, place, kind, how):
    node = memory_node(lab, lab.binary, place / "n", 256)
    node.start()
    connect(node)
    if how != "plain":
        node.kill()
        if how == "copy":
            lab.run("cp", "-a", str(place / "n"), str(lab.folder / "x"))
            shutil.rmtree(place / "n")
            lab.run("cp", "-a", str(lab.folder / "x"), str(place / "n"))
        if how == "aside":
            lab.run("cp", "-a", str(place / "n"), str(place / "n.bak"))
        node.start()
    v = connect(node)
    fill(place)
    blocks = list(range(0, 65536, 2))
    random.shuffle(blocks)
    done = 0
    try:
        for i in range(0, len(blocks) * 2, 128):
            v.write(
                [
                    ((blocks[(i + j) % len(blocks)] + i // len(blocks)) * 4096, 4096, os.urandom(4096))
                    for j in range(128)
                ]
            )
            for _ in range(128):
                v.reply()
                done += 1
            if i % 4096 == 0:
                fill(place) if free(place) > 65536 else 0
    except OSError:
        time.sleep(0.3)
        w = last_words(node)
        node.kill()
        node.start()
        raise Bug(f"{kind} {how}: after {done} writes: {w}; restart: {bool(connect(node))}")
    node.kill()
    return done


def case(lab, _):
    done = 0
    for kind in ("ext4", "xfs"):
        place = file_system(lab, kind, 1100)
        for how in ("plain", "copy", "aside"):
            done += scatter(lab, place, kind, how)
            for path in place.iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
    return f"{done} writes were saved on full disks"


unshare("--mount")
main(case)
