"""When puts wait for the cleaner on every node, the planner moves partitions to and fro, and far fewer requests are answered.

12 equal compute nodes reach a pool of 2.8 times its data in about 80 ms. Nothing fails, joins or leaves. Clients send 14,000 SETs
a second for 25 s, evenly over all keys. That is more than the cleaner can make room for at this distance, on every node alike.

Right: slowness that strikes all moves nothing (M1, M52). The script allows half of the partitions to move once.
With --control, the rate is 2,000.
"""

import collections
import json
import time

from harness.checks import check, judge
from harness.script import main
from harness.zoned import Zoned

KEYS = 540_000


def case(lab, control):
    fleet = Zoned(lab, 12, 12, 128, None, compute_args=["--cache", "1MiB"])
    fleet.start_on(range(12))
    fleet.await_level()
    fleet.fill(KEYS, "--overwrite", 1)
    partitions = fleet.status()["partitions"]["total"]
    fleet.weather(range(12), base_ms=8, jitter_ms=10, holds_a_second=1, hold_ms=50, longest_ms=300)
    flags = ["--skip-load", "--keys", KEYS, "--skew", 0, "--writes", "100%", "--threads", 2, "--read-back-written"]
    load = fleet.bench("run", "steady", *flags, "--rate", 2000 if control else 14000, "--duration", "25s")
    time.sleep(27)
    shares = collections.Counter()
    for first, last, owner in fleet.slots():
        shares[owner] += (last + 1 - first) * partitions // 16384
    fleet.weather(range(12))
    load.wait(60)
    judge("none wrong" in fleet.report("run"), f"wrong: {fleet.report('run')[-300:]}")
    check(not fleet.lines("took over a.*Silent"), "no node was taken over")
    seconds = json.loads((lab.folder / "run/timeline.json").read_text())["seconds"]
    moves = sum((it["servers"] or {}).get("counters", {}).get("moves_in", 0) for it in seconds)
    return judge(
        moves <= partitions / 2,
        f"the {partitions} partitions made {moves:.0f} moves in 25 s, and nodes then had {min(shares.values())} to "
        f"{max(shares.values())} each. {sum(it['answered'] for it in seconds[5:24]) / 19:.0f} requests a second were answered, "
        f"and {sum(it['failed'] for it in seconds)} failed.",
    )


main(case)
