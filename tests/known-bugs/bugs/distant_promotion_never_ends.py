"""`tenure standby` runs near its cluster. The operator runs `--promote` from a machine that is 150 ms away from that.

Right: it takes over from the running process, and exits 0 within a minute. --control stops that process first.
"""

import contextlib
import itertools
import os
import queue
import subprocess
import threading
import time
from pathlib import Path

from harness.archives import Archived
from harness.checks import Crew, judge, wait_for
from harness.cluster import Cluster
from harness.links import SlowLink
from harness.network import free_address, text
from harness.protocol import Connection
from harness.script import main

ROUND_TRIP = float(os.environ.get("ROUND_TRIP", "0.15"))


class Link(SlowLink):
    """It is long for one process, and short for all others."""

    far_process = None

    def is_far(self, port):
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        ends = f"0100007F:{port:04X}", f"0100007F:{self.address[1]:04X}"
        sockets = {f"socket:[{row[9]}]" for row in rows if (row[1], row[2]) == ends}
        for file in Path(f"/proc/{self.far_process}/fd").glob("*"):
            with contextlib.suppress(OSError):
                if os.readlink(file) in sockets:
                    return True
        return False

    def pump(self, source, sink, gate):
        line = queue.Queue()
        threading.Thread(target=self.deliver, args=(line, sink), daemon=True).start()
        with contextlib.suppress(OSError):
            delay = ROUND_TRIP if gate is self.requests and self.is_far(source.getpeername()[1]) else 0
            while data := source.recv(1 << 16):
                line.put((time.monotonic() + delay, data))
        line.put(None)


def case(lab, control):
    first, standby = Archived(lab, mib=48), Cluster(lab, compute=0, mib=48, partitions=8)
    link = lab.cleanup.enter_context(contextlib.closing(Link(free_address())))
    standby.add(link.target, link.address)
    standby.settle(30)
    first.archive()
    words = lab.binary, "standby", "--from", first.url, "--cluster", text(link.address)
    running = lab.spawn(*words, stderr=subprocess.DEVNULL)
    client, numbers = first.client(), itertools.count()
    with Crew() as crew, Connection(standby.compute[0].any_key, 30) as reader:
        crew.repeat(lambda: client.call("SET", f"trip:{next(numbers)}", 1), 0.05)
        wait_for(lambda: reader.call("DBSIZE") > 60, "the standby follows", 60)
        if control:
            running.terminate()
            running.wait()
        log = lab.folder / "promotion.log"
        with log.open("w") as stream:
            promotion, began = lab.spawn(*words, "--promote", stderr=stream), time.monotonic()
        link.far_process = promotion.pid
        with contextlib.suppress(subprocess.TimeoutExpired):
            promotion.wait(60)
    lost = log.read_text().count("another process has taken the standby over")
    seen = f"after {time.monotonic() - began:.0f} s its exit status is {promotion.poll()}, and it has lost {lost} turns"
    return judge(promotion.poll() == 0, seen)


main(case)
