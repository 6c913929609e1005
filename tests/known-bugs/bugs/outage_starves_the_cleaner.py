"""A pool within the sizing rule stops taking a modest rate of writes in a long zone outage, and reads fail with them.

12 compute nodes and 12 memory nodes stand in three zones. `init` chooses the partitions, and `status` says that a zone can be
spared. One zone is killed. To stand for a long outage, the keys are then overwritten for 13 s, with no delay on the network.
Then a round trip takes about 80 ms, and clients send 18,000 requests a second for 30 s. Half are SETs: 1,100 a second for each node.

Right: no request fails, and no client with a connection to itself waits over 5 s.
With --control, the zone's compute nodes are killed, and its memory nodes stay.
"""

import collections
import json
import re
import time

from harness.checks import check, judge
from harness.node import kill_together
from harness.script import main
from harness.watchers import Watchers
from harness.zoned import Zoned

KEYS = 790_000


def case(lab, control):
    fleet = Zoned(lab, 12, 12, 256, None, compute_args=["--cache", "1MiB"])
    fleet.start_on(range(12))
    fleet.await_level()
    fleet.fill(KEYS, "--overwrite", 0)
    status = fleet.status()
    check(status["can_lose_a_zone"], "the pool can spare a zone")
    kill_together(fleet.zone(2)[0]) if control else fleet.kill_zone(2)
    time.sleep(1.5)
    flags = ["steady", "--skip-load", "--keys", KEYS, "--skew", 0, "--threads", 2, "--read-back-written"]
    ageing = fleet.bench("ageing", *flags, "--closed", "4k", "--writes", "100%", "--duration", "11s")
    check(ageing.wait(60) == 0, f"the overwriting failed: {fleet.report('ageing')[-400:]}")
    fleet.weather(range(12), base_ms=8, jitter_ms=10, holds_a_second=1, hold_ms=50, longest_ms=300)
    began, load = time.time(), fleet.bench("run", *flags, "--rate", 18000, "--writes", "50%", "--duration", "30s")
    with Watchers(fleet, status["partitions"]["total"]) as watchers:
        time.sleep(32)
        fleet.weather(range(12))
    load.wait(60)
    judge(
        not watchers.wrong and "none wrong" in fleet.report("run"),
        f"wrong: {watchers.wrong} {fleet.report('run')[-300:]}",
    )
    seconds = json.loads((lab.folder / "run/timeline.json").read_text())["seconds"]
    failed, rate = sum(it["failed"] for it in seconds), sum(it["answered"] for it in seconds[20:30]) / 10
    waits, reliefs = watchers.since(began), fleet.lines("short of capacity")
    errors = collections.Counter(
        re.sub(r"\(.*|; send.*", "", it) for wait in waits for it in wait.refusals if "TRYAGAIN" in it
    )
    return judge(
        not failed and waits[0].seconds <= 5,
        f"{failed} requests failed, and {rate:.0f} a second were answered at the end. A lone client's longest wait was "
        f"{waits[0].seconds:.1f} s. The planner relieved a worker {sum(it[0] > began for it in reliefs)} times. "
        f"The commonest refusal: {errors.most_common(1)}",
    )


main(case)
