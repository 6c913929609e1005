"""A Celery worker that gossips runs tasks twice when any node dies.

Right: each runs once. --manual and --control start the worker as docs/messaging.md says.
"""

import collections
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness.checks import Bug, wait_for
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.protocol import Connection
from harness.script import main

MANUAL = Path(__file__).parents[3] / "docs/messaging.md"
TASKS = """
import time, celery
app = celery.Celery("rides", broker="redis://celery:secret@%s/1")
app.conf.worker_enable_remote_control = False
app.conf.task_acks_late = True

@app.task
def bill(n):
    with open("ran", "a") as file:
        file.write(f"{n}\\n")
    time.sleep(0.7)
"""


def case(lab, control):
    cluster, address, users, ran = (
        Cluster(lab, compute=2, mib=48, partitions=8),
        free_address(),
        lab.folder / "users.acl",
        lab.folder / "ran",
    )
    users.write_text("user celery on >secret unguarded-watch db=1,2 ~* &* +@all -@admin\n")
    cluster.node(
        ["gateway", "--acl-file", str(users), "--cluster", ",".join(text(it.address) for it in cluster.compute)],
        address,
    ).start()
    wait_for(lambda: Connection(address).call("GET", "key") is None, "it serves")
    (lab.folder / "rides.py").write_text(TASKS % text(address))
    ran.touch()
    log = lab.folder / "worker.log"
    flags = re.search(r"celery -A rides worker(.*)", MANUAL.read_text())[1].split()
    words = [sys.executable, "-m", "celery", "-A", "rides", "worker", "-c", "2", *flags * (control or "--manual" in sys.argv)]
    worker = subprocess.Popen(
        words,
        cwd=lab.folder,
        stdout=log.open("w"),
        stderr=subprocess.STDOUT,
        start_new_session=True,
        env=os.environ | {"C_FORCE_ROOT": "1", "TMPDIR": str(lab.folder)},
    )
    lab.cleanup.callback(os.killpg, worker.pid, signal.SIGKILL)

    def send(program):
        return subprocess.run([sys.executable, "-c", f"from rides import bill; {program}"], cwd=lab.folder, check=True)

    send("bill.delay('first')")
    wait_for(ran.read_text, "the worker runs a task", 40)
    send("[bill.delay(n) for n in range(20)]")
    time.sleep(1)
    next(it for it in cluster.compute if it is not cluster.owner("{1}")).kill()
    wait_for(lambda: len(set(ran.read_text().split())) == 21, "every task runs", 60)
    # Tasks that were put back are ahead of this one.
    send("bill.delay('last')")
    wait_for(lambda: "last" in ran.read_text(), "the last task runs", 40)
    runs = collections.Counter(ran.read_text().split())
    seen = f"{sum(count > 1 for count in runs.values())} of 20 tasks ran twice, and the worker lost its connection {log.read_text().count('Connection to broker lost')} times"
    if max(runs.values()) > 1:
        raise Bug(seen)
    return seen


main(case)
