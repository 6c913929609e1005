"""Of four memory nodes, one's disk hangs for good (fsfreeze), while its process lives. The operator runs `repair --lost`.
The control kills the process instead. MEMBER chooses the node. Needs root.
"""

import os
import subprocess
import time

from harness.checks import Bug, now
from harness.clients import read_back
from harness.disks import hang_disk, site_with_own_disk
from harness.script import main, unshare


def case(lab, control):
    member = int(os.environ.get("MEMBER", 1))
    site, place, values = site_with_own_disk(lab, 4, member)
    site.memory[member].kill() if control else hang_disk(lab, place)
    time.sleep(2)
    began = now()
    try:
        done = site.attempt("repair", "--lost", str(member), seconds=50)
    except subprocess.TimeoutExpired as e:
        raise Bug(
            f"repair had not ended or complained after 50 s; it said {e.stdout!r:.200} {e.stderr!r:.200}; states {[n['state'] for n in site.status()['memory_nodes']]}; unread {read_back(site, values, 5)}"
        )
    if done.returncode:
        raise Bug(
            f"repair exited {done.returncode} after {now() - began:.0f} s: {done.stdout[-200:]} {done.stderr[-300:]}; unread {read_back(site, values, 5)}"
        )
    if any(n["id"] == member for n in site.status()["memory_nodes"]):
        raise Bug("repair exited 0 and kept the node: " + done.stdout)
    return f"after {now() - began:.0f} s: " + done.stdout[:300] + done.stderr[:500]


unshare("--mount")
main(case)
