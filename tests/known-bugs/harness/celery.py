"""A real Celery worker behind a gateway, with the user that docs/messaging.md gives it."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from harness.checks import wait_for
from harness.network import free_address, text
from harness.protocol import Connection

MANUAL = Path(__file__).parents[3] / "docs/messaging.md"
TASKS = """
import time, celery
app = celery.Celery("rides", broker="redis://celery:secret@%s/1")
app.conf.worker_enable_remote_control = False
app.conf.task_acks_late = True

@app.task
def bill(n, seconds=0.7):
    with open("ran", "a") as file:
        file.write(f"{n}\\n")
    time.sleep(seconds)
"""


class Worker:
    """It has been sent one task when it is returned. Each task adds its argument to the file `ran`."""

    def __init__(self, lab, cluster, gossips=False):
        self.folder, self.ran, self.log = lab.folder, lab.folder / "ran", lab.folder / "worker.log"
        address, users = free_address(), lab.folder / "users.acl"
        user = re.search(r"user celery .*", MANUAL.read_text())[0].replace("PASSWORD", "secret")
        users.write_text(f"user default on nopass ~* &* +@all\n{user}\n")
        nodes = ",".join(text(it.address) for it in cluster.compute)
        cluster.node(["gateway", "--acl-file", str(users), "--cluster", nodes], address).start()
        wait_for(lambda: Connection(address).call("GET", "key") is None, "it serves")
        (lab.folder / "rides.py").write_text(TASKS % text(address))
        self.ran.touch()
        flags = [] if gossips else re.search(r"celery -A rides worker(.*)", MANUAL.read_text())[1].split()
        self.process = subprocess.Popen(
            [sys.executable, "-m", "celery", "-A", "rides", "worker", "-c", "2", *flags],
            cwd=lab.folder,
            stdout=self.log.open("w"),
            stderr=subprocess.STDOUT,
            start_new_session=True,
            env=os.environ | {"C_FORCE_ROOT": "1", "TMPDIR": str(lab.folder)},
        )
        lab.cleanup.callback(self.kill)
        self.send("bill.delay('first')")
        wait_for(lambda: self.ran.read_text() or self.process.poll() is not None, "the worker runs a task or exits", 40)

    def send(self, program):
        subprocess.run([sys.executable, "-c", f"from rides import bill; {program}"], cwd=self.folder, check=True)

    def kill(self):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
