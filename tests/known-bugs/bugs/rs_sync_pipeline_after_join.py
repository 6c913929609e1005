"""A default blocking redis-rs client sends only `cluster_pipe()` pipelines. One node joins, or with --leave one leaves.

Right: "joins and leaves give these libraries no errors". --control: neither happens.
"""

import signal
import sys
import time

from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import Application, rust_driver
from harness.network import text
from harness.script import main


def case(lab, control):
    program, cluster = rust_driver(), Cluster(lab)
    load = Application(lab, program, text(cluster.compute[0].address), "default", "1", "200", "syncpipe")
    time.sleep(1)
    if not control and "--leave" in sys.argv:
        cluster.compute[1].signal(signal.SIGTERM)
        cluster.compute[1].process.wait(95)
    elif not control:
        cluster.add()
    began = time.time()
    time.sleep(12)
    rows = load.finish()
    errors = [row for row in rows if row[2] == "error"]
    if errors:
        raise Bug(
            f"{len(errors)} of {rows[-1][3]} pipelines failed, the last {float(errors[-1][0]) - began:.1f} s afterwards: {errors[-1][3][:90]}"
        )
    return f"{rows[-1][3]} pipelines succeeded"


if __name__ == "__main__":
    main(case)
