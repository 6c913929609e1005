"""Where the pool is distant and being cleaned, this release takes far fewer puts a second than the one before (OLD_BINARY).

12 compute nodes reach a pool of 2.8 times its data in about 80 ms. The same generator keeps 6,000 SETs unanswered for 15 s,
evenly over all keys, first on a cluster of the release before and then on one of this.

Right: this release answers at least 72% as many, which allows for noise. With --control, both clusters are of this release.
"""

import json
import os

from harness.checks import check, judge
from harness.node import kill_together
from harness.script import main
from harness.zoned import Zoned

KEYS = 540_000


def measure(lab, binary, name):
    generator, lab.binary = lab.binary, binary
    fleet = Zoned(lab, 12, 12, 128, 64, init_args=["--segment-size", "64KiB"], compute_args=["--cache", "1MiB"])
    fleet.start_on(range(12))
    fleet.await_level()
    lab.binary = generator
    fleet.fill(KEYS, "--overwrite", 1)
    fleet.weather(range(12), base_ms=8, jitter_ms=10, holds_a_second=1, hold_ms=50, longest_ms=300)
    flags = ["--skip-load", "--keys", KEYS, "--skew", 0, "--writes", "100%", "--threads", 2, "--read-back-written"]
    fleet.bench(name, "steady", *flags, "--closed", 6000, "--duration", "15s", "--reply-timeout", "10s").wait(70)
    judge("none wrong" in fleet.report(name), f"wrong: {fleet.report(name)[-300:]}")
    kill_together(fleet.compute + fleet.memory)
    for wire in fleet.wires.values():
        wire.kill()
    seconds = json.loads((lab.folder / name / "timeline.json").read_text())["seconds"][3:15]
    moves = sum((it["servers"] or {}).get("counters", {}).get("moves_in", 0) for it in seconds)
    return sum(it["answered"] for it in seconds) / len(seconds), moves


def case(lab, control):
    check(os.environ.get("OLD_BINARY"), "it needs OLD_BINARY")
    before, _ = measure(lab, lab.binary if control else os.environ["OLD_BINARY"], "before")
    after, moves = measure(lab, lab.binary, "after")
    return judge(after >= 0.72 * before, f"{after:.0f} puts a second, against {before:.0f}. Partitions made {moves:.0f} moves.")


main(case)
