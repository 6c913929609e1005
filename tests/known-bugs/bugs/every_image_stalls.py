"""Every memory node's image stalls in its syncs for 7 s (stall.c), while clients write. The journals' syncs go on.

Right: no request waits over 5 s. --control stalls nothing.
"""

import time

from harness.checks import Crew, judge
from harness.cluster import Cluster
from harness.script import main
from harness.versions import Versions


def case(lab, control):
    site, shim = Cluster(lab, compute=0, mib=128, partitions=16), lab.shim("stall")
    for node in site.memory:
        node.kill()
        node.env = {"LD_PRELOAD": shim, "STALL_DIR": str(node.disk), "STALL_FROM": "0", "STALL_TO": "0"}
        node.start()
    site.start_compute(2)
    site.wait_safe()
    switches = [] if control else [node.disk / "image-sync" for node in site.memory]
    with Crew() as crew:
        load = Versions(site, crew, keys=120, size=200_000)
        time.sleep(2)
        load.report()
        for switch in switches:
            switch.touch()
        time.sleep(7)
        for switch in switches:
            switch.unlink()
        time.sleep(2)
    (longest, command), count, _, _ = load.report()
    return judge(longest <= 5, f"of {count} requests, a {command} waited longest: {longest:.1f} s")


main(case)
