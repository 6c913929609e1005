"""A compute node's log goes to a pipe that is full, and that nobody reads. It sleeps through `migrate --copies 2`, and wakes.

Right: it exits within 8 s, so that its supervisor starts it again. --control reads the pipe.
"""

import contextlib
import os
import signal
import subprocess
import threading
import time

from harness.checks import expect, judge
from harness.hosts import Hosts
from harness.network import text
from harness.script import main


def restart_on_full_pipe(node, is_read):
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(writer, b"\n" * 4096)
    os.set_blocking(writer, True)
    if is_read:
        threading.Thread(target=os.fdopen(reader, "rb").read, daemon=True).start()
    node.kill()
    node.process = subprocess.Popen([*node.command, "--listen", text(node.listen)], stderr=writer, env={})


def case(lab, control):
    pool = Hosts(lab, [1, 2, 3], 16, ["--copies", "1"])
    node = pool.compute[0]
    restart_on_full_pipe(node, control)
    time.sleep(2)
    pool.settle()
    node.freeze()
    pool.compute[1].kill()
    expect(pool.do("migrate", "--copies", 2), 0, "the migration")
    node.signal(signal.SIGCONT)
    with contextlib.suppress(subprocess.TimeoutExpired):
        node.process.wait(8)
    return judge(not node.running(), f"8 s after it woke, the node's exit status is {node.process.poll()}")


main(case)
