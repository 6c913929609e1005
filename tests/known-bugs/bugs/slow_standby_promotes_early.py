"""The standby's machines are all 8 s behind. The first cluster's writers are stopped, and `--promote` is run at once.

Right: it exits 0, and the standby has every acknowledged write. --control: the clocks agree.
"""

import itertools
import subprocess
import time

from harness.checks import Crew, check, expect, judge, wait_for
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    first, standby = Cluster(lab, compute=1, mib=48, partitions=8), Cluster(lab, compute=0, mib=48, partitions=8)
    machines = lab.machines(*[0 if control else -8000] * 3)
    for node, machine in zip(standby.memory, machines):
        node.kill()
        node.env = machine
        node.start()
    standby.add(env=machines[0])
    standby.settle(30)
    url, numbers = str(lab.folder / "archive"), itertools.count()
    lab.spawn(lab.binary, "archive", url, "--cluster", text(first.compute[0].listen), stderr=subprocess.DEVNULL)
    covers = lab.binary, "changes", "--from", url, "--until", "now"
    wait_for(lambda: lab.attempt(*covers).returncode == 0, "the archive covers the present", 60)
    with Connection(first.compute[0].any_key, 30) as client, Crew() as crew:
        crew.repeat(lambda: expect(client.call("SET", f"trip:{next(numbers)}", 1), "OK", "a write"), 0.005)
        time.sleep(2)
    done = lab.attempt(lab.binary, "standby", "--from", url, "--cluster", text(standby.compute[0].listen), "--promote")
    check(done.returncode == 0, done.stderr)
    with Connection(standby.compute[0].any_key, 30) as reader:
        values = reader.pipeline([("GET", f"trip:{n}") for n in range(next(numbers))])
    return judge(None not in values, f"{values.count(None)} of {len(values)} writes are missing")


main(case)
