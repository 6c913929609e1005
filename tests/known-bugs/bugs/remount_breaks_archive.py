"""The archive's volume is unmounted for 3 s, and mounted again. Needs root.

Right: every covered second can be rewound to. --control: the volume stays.
"""

import time

from harness.archives import Archived
from harness.checks import judge, wait_for
from harness.script import main, unshare


def case(lab, control):
    cluster, volume, point = Archived(lab), lab.folder / "volume", lab.folder / "mnt"
    volume.mkdir(), point.mkdir()
    mount = ["mount", "--bind", str(volume), str(point)]
    lab.run(*mount)
    lab.cleanup.callback(lab.attempt, "umount", "--lazy", str(point))
    cluster.url = str(point / "trips")
    cluster.archive()
    if not control:
        wait_for(lambda: lab.attempt("umount", str(point)).returncode == 0, "the volume is unmounted")
        time.sleep(3)
        lab.run(*mount)
    # The archiver may have exited, as it does if its archive is deleted.
    cluster.archive()
    seconds = [second for first, last in cluster.covered() for second in range(first, last + 1)]
    refusals = [done.stderr for second in seconds if (done := cluster.rewind(second, "--dry-run")).returncode]
    return judge(not refusals, f"{len(refusals)} of {len(seconds)} covered seconds were refused {refusals[-1:]}")


unshare("--mount")
main(case)
