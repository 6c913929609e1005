"""One default async redis-rs client sends pipelines of 500 INCRs of one key (--small: 200 tasks send pipelines of 4), each key
with one writer. Nodes join. Nothing fails or leaves, and no connection breaks.

Right: every reply is one more than the last. --control: nobody joins.
"""

import sys
import time

from harness.checks import Bug
from harness.cluster import Cluster
from harness.libraries import Application, rust_driver
from harness.network import text
from harness.script import main


def case(lab, control):
    program, cluster = rust_driver(), Cluster(lab, compute=2, mib=256)
    shape = ("200", "64", "pipe4") if "--small" in sys.argv else ("3", "200", "pipe500")
    load = Application(lab, program, text(cluster.compute[0].address), "default", *shape)
    for _ in range(5):
        time.sleep(2.5)
        if not control:
            cluster.add()
    time.sleep(3)
    rows = load.finish()
    twice, errors = [row[3] for row in rows if row[2] == "TWICE"], sum(row[2] == "error" for row in rows)
    seen = f"of {sum(int(row[3]) for row in rows if row[2] == 'total')} pipelines, {errors} errors, {cluster.reading('unknown_outcomes')} connections closed"
    if twice:
        raise Bug(f"{len(twice)} were partly applied twice, {seen}: {twice[:3]}")
    return f"none applied twice {seen}"


if __name__ == "__main__":
    main(case)
