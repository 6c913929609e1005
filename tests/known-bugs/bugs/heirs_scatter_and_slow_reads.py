"""After a zone's loss each heir has scattered partitions, depends on twice as many memory nodes, and answers far later for good.

30 machines in three zones each have a compute node and a memory node. A round trip takes about 8 ms, and each machine holds
up its packets three times a second, for 40 ms in the mean. A multiplexed client sends 14,000 requests a second. One zone is
killed. The median GET of the 8 s before is compared with that of the last 8 s, when all takeovers are long over.

Right: it has less than doubled. With --control, the zone's compute nodes leave before its memory nodes are killed. The same
nodes are then left, with the same load and the same copies, but each has neighbouring partitions.
"""

import collections
import json
import signal
import statistics
import time

from harness.checks import check, judge, wait_for
from harness.protocol import SLOTS
from harness.script import main
from harness.zoned import Zoned

MACHINES, KEYS = 30, 500_000


def seats_in_use(fleet):
    """The memory nodes on which the mean worker's partitions have seats. Those are three neighbours in a ring."""
    members = collections.defaultdict(set)
    for first, last, owner in fleet.slots():
        members[owner] |= {(slot * MACHINES // SLOTS + n) % MACHINES for slot in range(first, last, 16) for n in range(3)}
    return statistics.mean(map(len, members.values()))


def case(lab, control):
    fleet = Zoned(lab, MACHINES, MACHINES, 80, 1024, compute_args=["--cache", "1MiB"])
    fleet.start_on(range(MACHINES))
    fleet.await_level()
    fleet.fill(KEYS, "--overwrite", 0)
    fleet.weather(range(MACHINES), base_ms=0.5, jitter_ms=1, holds_a_second=3, hold_ms=40, longest_ms=300)
    start = int(time.time()) + 2
    flags = ["--skip-load", "--keys", KEYS, "--rate", 14000, "--duration", "26s", "--threads", 1, "--read-back-written"]
    load = fleet.bench("run", "steady", *flags, "--start-at", start)
    time.sleep(start + 2 + 8 - time.time())
    seats_before = seats_in_use(fleet)
    if control:
        leavers = fleet.zone(2)[0]
        for node in leavers:
            node.signal(signal.SIGTERM)
        wait_for(lambda: not any(node.running() for node in leavers), "the zone's compute nodes leave", 9)
    fleet.kill_zone(2)
    check(load.wait(60) == 0, f"the load failed: {fleet.report('run')[-400:]}")
    seconds = json.loads((lab.folder / "run/timeline.json").read_text())["seconds"]
    before, after = (statistics.median(it["get"]["p50_ms"] for it in part) for part in (seconds[:8], seconds[18:26]))
    return judge(
        after < 2 * before,
        f"the median GET went from {before:.1f} to {after:.1f} ms, which is {after / before:.1f} times. "
        f"A worker's seats were on {seats_before:.1f} memory nodes, and are now on {seats_in_use(fleet):.1f}.",
    )


main(case)
