"""One memory node's disk hangs in part, under a checked load.

CASES has words of FAULT[=MS]:MEMBER:EXTRA, such as "image-sync:1:kill". FAULT is one of stall.c's, or `loop` for crashes.
EXTRA kills one compute node (kill) or all of them (all), 1.5 s later unless it has `now`.
"""

import contextlib
import json
import os
import random
import subprocess
import threading
import time

from harness.checks import Crew
from harness.cluster import Cluster
from harness.disks import MIB
from harness.script import main
from harness.versions import Versions


def case(lab, control):
    site = Cluster(lab, compute=0, memory=int(os.environ.get("N", 3)), mib=128)
    shim = lab.shim("stall")
    power = lab.shim("power")
    for m in site.memory:
        m.kill()
        m.env = {
            "LD_PRELOAD": shim,
            "STALL_DIR": str(m.disk),
            "STALL_FROM": os.environ.get("FROM", str(8 * MIB)),
            "STALL_TO": str(128 * MIB),
        }
        m.start()
    site.start_compute(3)
    site.wait_safe()
    with Crew() as crew:
        load = Versions(site, crew, 40000)
        for trial in os.environ.get("CASES", "image-sync:0:kill journal-sync:1:all").split():
            fault, member, extra = trial.split(":")
            m = site.memory[int(member)]
            load.report()
            fault, _, ms = fault.partition("=")
            (m.disk / fault).write_text(ms)
            if fault == "loop":  # Each life ends at an early write, as on a full disk.

                def loop(m=m, env=m.env):
                    while (m.disk / "loop").exists():
                        m.kill()
                        m.env = {
                            "LD_PRELOAD": power,
                            "POWER_DIR": str(m.disk),
                            "POWER_FAIL": str(random.randint(7, int(ms))),
                        }
                        m.start()
                        with contextlib.suppress(subprocess.TimeoutExpired):
                            m.process.wait(1)
                    m.kill()
                    m.env = env
                    m.start()

                threading.Thread(target=loop, daemon=True).start()
            if fault == "image-read":
                m.kill()
                m.start()
            time.sleep(1.5 if "now" not in extra else 0)
            if "kill" in extra:
                site.live()[0].kill()
                site.add()
            if "all" in extra:
                for n in site.live():
                    n.kill()
                    site.add()
            time.sleep(8)
            try:
                s = json.loads(site.attempt("status", "--json", seconds=4).stdout)
                s = s["ok"], s["safe_to_stop_a_memory_node"]
            except Exception as e:
                s = type(e).__name__
            (m.disk / fault).unlink()
            time.sleep(1.5)
            print(trial, load.report(), "ok,safe:", s, flush=True)
            site.wait_safe()
    load.verify()
    return "checked"


main(case)
