"""The tests' grown pool of 0.2.2 has its latest indices on member 4, and no value there. That disk is lost before
`migrate` has run, and the loss is accepted.

Right: it costs only the values on that disk, so every key is left. --control loses it after `migrate`.
"""

import shutil
import tarfile
from pathlib import Path

from harness.checks import check, judge
from harness.network import free_address, text
from harness.script import main
from harness.site import Site, wait_listening

FIXTURE = Path(__file__).parents[3] / "crates/tenure/tests/grown/0.2.2.tar.gz"
KEYS = 1879


class Grown(Site):
    def __init__(self, lab):
        self.lab, self.binary = lab, lab.binary
        self.tls, self.trust, self.identity, self.compute, self.memory = None, [], [], [], []
        with tarfile.open(FIXTURE) as archive:
            archive.extractall(lab.folder)
        for number, mib in enumerate([1, 1, 1, 3, 3]):
            words = ["memory", "--dir", str(lab.folder / f"memory-{number}"), "--size", f"{mib}MiB"]
            self.memory.append(self.node(words, free_address()))
            self.memory[-1].start()
            wait_listening(self.memory[-1])


def case(lab, control):
    pool = Grown(lab)
    if control:
        pool.tool("migrate")
    lost = pool.memory[4]
    lost.kill()
    shutil.rmtree(lab.folder / "memory-4")
    lost.start()
    wait_listening(lost)
    accepted = pool.attempt("accept-loss", "--member", "4", "--address", text(lost.listen))
    check(accepted.returncode == 0 or "no loss to accept" in accepted.stderr, accepted.stderr)
    left = int(pool.attempt("check").stdout.split(" keys in checkpoints")[0])
    return judge(left == KEYS, f"{left} of {KEYS} keys are left")


main(case)
