"""An archiver is killed while it writes a pack to a folder. That pack's values stay there for good, whatever `--keep` says.

1. An archiver with `--keep 4s` is killed as soon as a pack's temporary file shows.
2. The keys are deleted, and another archiver runs for 20 s.

Right: no file is older than 15 s, but the identity. --control: the first archiver gets SIGTERM.
"""

import os
import signal
import time

from harness.archivers import start_archiver
from harness.checks import Crew, check, expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster, folder = Cluster(lab, compute=1, partitions=8), lab.folder / "archive"
    archiver, client = start_archiver(lab, cluster, str(folder), "--keep", "4s"), Connection(cluster.compute[0].any_key)
    def drafts():
        return [name for name in os.listdir(folder / "packs/000/000") if "#" in name]
    with Crew() as crew:
        crew.repeat(lambda: client.call("SET", f"trip:{time.time_ns() % 50}", os.urandom(100_000)), 0.02)
        deadline = time.time() + 30
        while True:
            check(time.time() < deadline, "no pack was caught being written")
            if drafts():
                archiver.send_signal(signal.SIGSTOP)
                time.sleep(0.05)
                if drafts():
                    break
                archiver.send_signal(signal.SIGCONT)
        archiver.send_signal(signal.SIGTERM if control else signal.SIGKILL)
        archiver.send_signal(signal.SIGCONT)
        archiver.wait(10)
    expect(client.call("FLUSHALL"), "OK", "the flush")
    start_archiver(lab, cluster, str(folder), "--keep", "4s")
    time.sleep(20)
    old = {}
    for path in folder.glob("*/*/*/*"):
        try:
            if path.stat().st_mtime < time.time() - 15:
                old[str(path.relative_to(folder))] = path.stat().st_size
        except FileNotFoundError:
            pass
    return judge(not old, f"files older than 15 s, with their sizes: {old}")


main(case)
