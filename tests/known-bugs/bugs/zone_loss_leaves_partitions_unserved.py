"""After a zone's loss, heirs keep splitting the two seats that are left, and some partitions have no owner for over 5 s.

30 compute nodes and 12 memory nodes stand in three zones, in a pool that is sized to spare one. A round trip to the pool takes
about 90 ms, and each machine holds up its packets once a second, for 60 ms in the mean. The load is light. One zone is killed.
Each partition has a client of its own, which follows redirects and asks only live nodes.

Right: no request waits over 5 s. With --control, the zone's compute nodes are killed, and its memory nodes stay.
With --machine there are 12 compute nodes and 3 memory nodes, and one machine is killed, with one of each.
With --freeze the zone falls silent instead, and the waits come close to the limit (B1100).
"""

import re
import sys
import time

from harness.checks import check, judge, wait_for
from harness.node import kill_together
from harness.script import main
from harness.watchers import Watchers
from harness.zoned import Zoned

PARTITIONS, KEYS = 2048, 780_000


def case(lab, control):
    machines, memory = (12, 3) if "--machine" in sys.argv else (30, 12)
    lost = [2] if "--machine" in sys.argv else range(2, machines, 3)
    fleet = Zoned(
        lab,
        machines,
        memory,
        3072 // memory,
        PARTITIONS,
        init_args=["--segment-size", "4KiB"],
        compute_args=["--cache", "1MiB"],
    )
    fleet.start_on(range(machines))
    fleet.await_level()
    fleet.fill(KEYS, "--overwrite", 0.3)
    wait_for(lambda: fleet.status()["can_lose_a_zone"], "the pool can spare a zone", 30)
    fleet.weather(range(machines), base_ms=10, jitter_ms=12, holds_a_second=1, hold_ms=60, longest_ms=330)
    flags = ["--skip-load", "--keys", KEYS, "--rate", 3000, "--duration", "26s", "--threads", 1, "--read-back-written"]
    load = fleet.bench("run", "steady", *flags)
    with Watchers(fleet, PARTITIONS) as watchers:
        time.sleep(6)
        lost_at = time.time()
        if control:
            kill_together([fleet.compute[n] for n in lost])
        elif "--freeze" in sys.argv:
            for node in sum(fleet.zone(2), []):
                node.freeze()
        else:
            fleet.kill(lost)
        time.sleep(20)
    load.wait(60)
    judge(
        not watchers.wrong and "none wrong" in fleet.report("run"),
        f"wrong: {watchers.wrong} {fleet.report('run')[-300:]}",
    )
    before = max(it.seconds for it in watchers.waits if it.began + it.seconds < lost_at)
    check(before < 2.5, f"a request waited {before:.1f} s with no fault")
    waits = watchers.since(lost_at)
    late = {it.partition for it in waits if it.seconds > 5}
    taken = [
        (at - lost_at, re.search(r"partition=(\d+)", line)[1])
        for at, _, line in fleet.lines("took over a")
        if at > lost_at
    ]
    return judge(
        not late,
        f"{len(late)} partitions kept a request waiting over 5 s, and the longest wait was {waits[0].seconds:.1f} s "
        f"({before:.1f} s before the fault). {len({it[1] for it in taken})} partitions were taken over {len(taken)} times, "
        f"the last after {taken[-1][0]:.1f} s.",
    )


main(case)
