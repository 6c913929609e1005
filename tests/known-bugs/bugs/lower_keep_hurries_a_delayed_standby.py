"""A standby runs with --delay 40s. The archiver is restarted with --keep 10s for 1h, and later a bad write comes.

Right: the standby takes no write until that is 40 s old, or it stops. --control restarts the archiver with 1h.
"""

import time

from harness.checks import check, judge, now, wait_for
from harness.cluster import Cluster
from harness.network import text
from harness.script import main

DELAY = 40


def case(lab, control):
    first, second = Cluster(lab, compute=1, partitions=8), Cluster(lab, compute=1, partitions=8)
    url, addresses = str(lab.folder / "archive"), [text(it.compute[0].address) for it in (first, second)]
    log = lab.cleanup.enter_context((lab.folder / "tools.log").open("w"))

    def archive(keep):
        return lab.spawn(lab.binary, "archive", url, "--keep", keep, "--cluster", addresses[0], stderr=log)

    def copied():
        return second.ask(second.compute[0], "GET", "fare")

    check(first.ask(first.compute[0], "SET", "fare", "good") == "OK", "the first write is taken")
    archiver = archive("1h")
    time.sleep(4)
    words = ["standby", "--from", url, "--delay", f"{DELAY}s", "--cluster", addresses[1]]
    standby = lab.spawn(lab.binary, *words, stderr=log)
    wait_for(lambda: copied() == b"good", "the standby has its first copy", DELAY + 20)

    archiver.terminate()
    archiver.wait()
    archive("1h" if control else "10s")
    time.sleep(15)
    check(first.ask(first.compute[0], "SET", "fare", "bad") == "OK", "the second write is taken")
    written_at = now()
    while now() - written_at < DELAY - 3 and standby.poll() is None:
        judge(copied() == b"good", f"the standby took a write after {now() - written_at:.0f} s of its {DELAY}")
        time.sleep(0.2)
    return "the standby has stopped" if standby.poll() else f"the write was kept out for {DELAY - 3} s"


main(case)
