"""Four default blocking redis-rs clients send INCRs to one compute node. A second node joins, and then leaves.

Right: "joins and leaves give these libraries no errors". --control: nobody joins or leaves.
"""

import signal
import time

from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import Application, rust_driver
from harness.network import text
from harness.script import main


def case(lab, control):
    program, cluster = rust_driver(), Cluster(lab, compute=1)
    load = Application(lab, program, text(cluster.compute[0].address), "default", "4", "64", "syncincr")
    time.sleep(2.5)
    joiner = None if control else cluster.add()
    time.sleep(2.5)
    if joiner:
        joiner.signal(signal.SIGTERM)
    time.sleep(2.5)
    rows = load.finish()
    if errors := [row for row in rows if row[2] == "error"]:
        raise Bug(f"{len(errors)} commands failed: {errors[0][3][:90]}")
    return "no command failed"


main(case)
