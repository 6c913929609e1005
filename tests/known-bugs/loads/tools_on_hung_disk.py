"""What tools and an idle cluster do while one disk hangs. It judges nothing.

FAULT is one of stall.c's, and M the member. STEPS is a list such as "status,check,backup,scan,read,kill".
"""

import os
import subprocess
import time

from harness.checks import now
from harness.clients import Client, named_values, read_back
from harness.disks import MIB
from harness.network import text
from harness.protocol import Connection
from harness.script import main
from harness.site import Site


def case(lab, control):
    E = os.environ.get
    site = Site(lab, lab.binary, [128] * int(E("N", 3)), "--partitions", "64")
    shim = lab.shim("stall")
    site.start_compute(3)
    site.wait_safe()
    values = named_values("k", 60000, 1000)
    Client(site).load(values)
    time.sleep(1)
    m = site.memory[int(E("M", 1))]
    m.kill()
    m.env = {
        "LD_PRELOAD": shim,
        "STALL_DIR": str(m.disk),
        "STALL_FROM": str(int(E("FROM", 8)) * MIB),
        "STALL_TO": str(128 * MIB),
    }
    if E("FAULT") != "image-read":
        m.start()
        time.sleep(1)
        site.wait_safe()
    (m.disk / E("FAULT")).write_text(E("MS", ""))
    if E("FAULT") == "image-read":
        m.start()
    time.sleep(2)
    for step in E("STEPS").split(","):
        t = now()
        w = step.split()
        try:
            if step == "kill":
                site.live()[0].kill()
                site.add()
                r = read_back(site, dict(list(values.items())[:3000]), 10)
            elif step == "read":
                r = read_back(site, dict(list(values.items())[:3000]), 10)
            elif step == "scan":
                c = Connection(site.live()[0].any_key, 10)
                r = [c.call("DBSIZE"), str(c.call("SCAN", 0, "COUNT", 10000))[:80]]
            else:
                d = (
                    lab.attempt(lab.binary, "backup", "b", "--cluster", text(site.live()[0].address), seconds=15)
                    if step == "backup"
                    else site.attempt(*w, seconds=15)
                )
                r = d.returncode, (d.stdout + d.stderr)[-400:]
        except (subprocess.TimeoutExpired, OSError) as e:
            r = "HANG", (getattr(e, "stdout", b"") or b"")[-200:]
        print(E("FAULT"), step, f"{now() - t:.1f}s", r, flush=True)
    return ""


main(case)
