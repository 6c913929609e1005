"""A node whose packets are held up for 200 to 300 ms loses the grace that M47 gave it, and is taken over while it lives.

12 compute nodes reach the pool in about 6 ms. Three of their machines hold up their packets about twice a second. For 6 s no
hold-up is over 110 ms, which earns them grace. Then for 20 s they last up to 250 ms. Nothing is lost, stopped or killed.

Right: no partition is taken over, since a worker is waited for 150 ms and up to 300 more. With --control, hold-ups last up to 140 ms.
"""

import collections
import re
import time

from harness.checks import check, judge
from harness.script import main
from harness.watchers import Watchers
from harness.zoned import Zoned

PARTITIONS, STARVED = 512, [9, 10, 11]


def case(lab, control):
    fleet = Zoned(lab, 12, 6, 64, PARTITIONS)
    fleet.start_on(range(12))
    fleet.await_level()
    fleet.weather(range(12), base_ms=0.5, jitter_ms=0.5)
    with Watchers(fleet, PARTITIONS, pause=0.5) as watchers:
        fleet.weather(STARVED, 0.5, 0.5, holds_a_second=2, hold_ms=200, longest_ms=110)
        time.sleep(6)
        began = time.time()
        fleet.weather(STARVED, 0.5, 0.5, holds_a_second=1, hold_ms=200, longest_ms=140 if control else 250)
        time.sleep(20)
    judge(not watchers.wrong, f"wrong answers: {watchers.wrong}")
    check(len(fleet.live()) == 12, "every node still runs")
    lines = [line for at, _, line in fleet.lines("took over a.*Silent") if at > began]
    victims = collections.Counter(re.search(r'from="(.*?)"', line)[1] for line in lines)
    longest = watchers.since(began)[0].seconds
    return judge(
        not lines,
        f"{len(lines)} partitions were taken from {len(victims)} live nodes. The longest wait was {longest:.1f} s.",
    )


main(case)
