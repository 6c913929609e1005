"""The tests' grown pool of 0.2.2 has its latest indices on member 4, and no value there. That disk is lost before
`migrate` has run, and the loss is accepted.

Right: it costs only the values on that disk, so every key is left. --control loses it after `migrate`.
"""

import shutil
import tarfile
from pathlib import Path

from harness.checks import check, judge
from harness.cluster import Cluster
from harness.network import text
from harness.script import main

FIXTURE = Path(__file__).parents[3] / "crates/tenure/tests/grown/0.2.2.tar.gz"
KEYS = 1879


class Grown(Cluster):
    def __init__(self, lab):
        with tarfile.open(FIXTURE) as archive:
            archive.extractall(lab.folder)
        super().__init__(lab, compute=0, memory=5, mib=[1, 1, 1, 3, 3])

    def start_memory(self, mib, listen, words):
        node = super().start_memory(mib, listen, words, self.lab.folder / f"memory-{len(self.memory)}")
        node.wait_listening()
        return node

    def init(self, *_):
        return "The fixture has a pool."


def case(lab, control):
    pool = Grown(lab)
    if control:
        pool.tool("migrate")
    lost = pool.memory[4]
    lost.kill()
    shutil.rmtree(lab.folder / "memory-4")
    lost.start()
    lost.wait_listening()
    accepted = pool.attempt("accept-loss", "--member", "4", "--address", text(lost.listen))
    check(accepted.returncode == 0 or "no loss to accept" in accepted.stderr, accepted.stderr)
    for node in pool.memory[:4]:
        pool.tool("move-memory", "--address", text(node.listen))
    left = int(pool.attempt("check").stdout.split(" keys in checkpoints")[0])
    return judge(left == KEYS, f"{left} of {KEYS} keys are left")


main(case)
