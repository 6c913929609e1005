"""One memory node of three restarts, and reads of its image's array hang (stall.c). Clients are served. `status` must answer."""

import subprocess
import time

from harness.checks import Bug, check
from harness.clients import Client, named_values, read_back
from harness.disks import MIB
from harness.script import main
from harness.site import Site


def case(lab, control):
    site = Site(lab, lab.binary, [128] * 3, "--partitions", "64")
    site.start_compute(2)
    site.wait_safe()
    values = named_values("k", 60000, 1000)
    Client(site).load(values)
    m = site.memory[1]
    m.kill()
    m.env = {
        "LD_PRELOAD": lab.shim("stall"),
        "STALL_DIR": str(m.disk),
        "STALL_FROM": str(8 * MIB),
        "STALL_TO": str(128 * MIB),
    }
    if not control:
        (m.disk / "image-read").touch()
    m.start()
    time.sleep(2)
    check(not read_back(site, dict(list(values.items())[:3000]), 10), "keys are not served")
    try:
        done = site.attempt("status", seconds=30)
    except subprocess.TimeoutExpired as e:
        raise Bug(f"clients are served, but status printed {e.stdout!r} in 30 s")
    check(done.returncode == 0, done.stderr)
    return "status answered"


main(case)
