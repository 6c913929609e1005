"""The standby's machines are all 8 s behind, and the archiver is working off a burst, over a link of 1 MB a second.
The first cluster's writers are stopped, and `--promote --until now` is run.

Right: it fails, or the standby has every acknowledged write. --control: the clocks agree.
"""

import itertools
import subprocess
import time

from harness.archives import Archived
from harness.checks import Crew, expect, judge
from harness.links import add_behind_link
from harness.network import text
from harness.script import main


def case(lab, control):
    first, standby = Archived(lab, compute=0, partitions=2), Archived(lab, compute=0, mib=64)
    node, machines = add_behind_link(first, rate=1e6), lab.machines(*[0 if control else -8000] * 3)
    standby.restart_memory_on(machines)
    standby.add(env=machines[0])
    standby.settle(30)
    lab.spawn(lab.binary, "archive", first.url, "--cluster", text(node.address), stderr=subprocess.DEVNULL)
    first.await_cover(time.time())
    client, numbers = first.client(), itertools.count()

    def write():
        number = next(numbers)
        replies = client.pipeline([("SET", f"trip:{number}", "paid"), ("SET", f"route:{number % 20}", "x" * 50_000)])
        expect(replies, ["OK"] * 2, "the writes")
        time.sleep(max(0, began + number / 40 - time.time()))

    with Crew() as crew:
        began = time.time()
        crew.repeat(write)
        time.sleep(14)
    words = "standby", "--from", first.url, *standby.node_flags, "--promote", "--until", "now"
    done = lab.attempt(lab.binary, *words)
    values = standby.client().pipeline([("GET", f"trip:{n}") for n in range(next(numbers))])
    seen = f"it exited {done.returncode}, and {values.count(None)} of {len(values)} writes are missing"
    return judge(done.returncode or None not in values, f"{seen}: {done.stderr[-120:]}")


main(case)
