"""Memory node 2's disk hangs (fsfreeze). 10 s later `status` is asked, and if it says safe, node 0 is stopped, as the
upgrade guide allows. The control leaves the disk alone. Needs root.
"""

import time

from harness.checks import Bug, check
from harness.clients import Client, ask_all, read_back
from harness.disks import hang_disk, site_with_own_disk
from harness.script import main, unshare


def case(lab, control):
    site, place, values = site_with_own_disk(lab, 3, 2)
    if not control:
        hang_disk(lab, place)
    for _ in range(10):
        Client(site).load(values)
        time.sleep(1)
    status = site.status()
    if not status["safe_to_stop_a_memory_node"]:
        check(not control, "the control is not safe")
        return "status says that it is not safe"
    site.memory[0].kill()
    time.sleep(1)
    few = dict(list(values.items())[:200])
    unread, written = read_back(site, few, 6), len(ask_all(site, {k: ("SET", k, v) for k, v in few.items()}, 6))
    if unread or written < 200:
        raise Bug(
            f"status said ok={status['ok']}, safe, nodes {[n['state'] for n in status['memory_nodes']]}; with node 0 stopped, within 6 s, {unread} of 200 reads and {200 - written} of 200 writes were not served"
        )
    return "every key was served"


unshare("--mount")
main(case)
