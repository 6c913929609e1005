"""A short burst of writes leaves the fleet failing requests long after the load has gone back to what it served before.

12 equal compute nodes reach a pool of 2.8 times its data in about 80 ms. Nothing fails, joins or leaves, and the nodes are mostly
idle. Clients send 12,000 requests a second, evenly over all keys, and 35% are SETs. From 5 s to 12 s they send 3.3 times as many.
They give a request up after 10 s, so nothing of the burst is left at 22 s.

Right: no request that is sent after 45 s fails. With --control, there is no burst.
"""

import json
import time

from harness.checks import check, judge
from harness.script import main
from harness.zoned import Zoned

KEYS, SECONDS = 540_000, 60


def case(lab, control):
    fleet = Zoned(lab, 12, 12, 128, None, compute_args=["--cache", "1MiB"])
    fleet.start_on(range(12))
    fleet.await_level()
    fleet.fill(KEYS, "--overwrite", 1)
    fleet.weather(range(12), base_ms=8, jitter_ms=10, holds_a_second=1, hold_ms=50, longest_ms=300)
    profile = "0s=30%" if control else "0s=30%, 5s=30%, 5500ms=100%, 12s=100%, 12500ms=30%"
    flags = ["--skip-load", "--keys", KEYS, "--skew", 0, "--writes", "35%", "--threads", 2, "--read-back-written"]
    load = fleet.bench("run", "steady", *flags, "--rate", "40k", "--profile", profile, "--duration", f"{SECONDS}s")
    time.sleep(SECONDS + 2)
    fleet.weather(range(12))
    load.wait(60)
    judge("none wrong" in fleet.report("run"), f"wrong: {fleet.report('run')[-300:]}")
    check(not fleet.lines("took over a.*Silent"), "no node was taken over")
    seconds = json.loads((lab.folder / "run/timeline.json").read_text())["seconds"]
    late = seconds[45:SECONDS]
    failed, moves = (
        sum(it["failed"] for it in late),
        sum((it["servers"] or {}).get("counters", {}).get("moves_in", 0) for it in late),
    )
    return judge(
        not failed,
        f"from 45 s to {SECONDS} s, {sum(it['answered'] for it in late) / len(late):.0f} of 12,000 requests a second were answered, "
        f"{failed} failed, and partitions made {moves:.0f} moves. In the whole run {sum(it['failed'] for it in seconds)} failed.",
    )


main(case)
