"""A bad deploy overwrites 20,000 keys, and fills the pool with more. A rewind would delete most of them.

Right: it exits 0, and the keys are as they were. --control: the bad deploy stops before the pool is full.
"""

from harness.archives import Archived, next_second
from harness.checks import check, judge
from harness.script import main

KEYS, GOOD = [f"trip:{n}" for n in range(20_000)], b"good" * 250


def case(lab, control):
    cluster = Archived(lab, compute=2, mib=64)
    client = cluster.client()

    def for_all(command, *words):
        parts = [KEYS[start : start + 500] for start in range(0, len(KEYS), 500)]
        return [reply for part in parts for reply in client.pipeline([(command, key, *words) for key in part])]

    for_all("SET", GOOD)
    cluster.archive()
    second = next_second()
    cluster.await_cover(second)
    for_all("SET", b"bad!" * 250)
    for start in range(0, 40_000 if control else 200_000, 100):
        replies = client.pipeline([("SET", f"trip:junk:{start + n}", b"junk" * 250) for n in range(100)])
        if set(replies) != {"OK"}:
            break
    check(control or any(reply.startswith("OOM") for reply in replies), "the pool did not fill")
    done = cluster.rewind(second)
    good, count = for_all("GET").count(GOOD), client.call("DBSIZE")
    return judge(good == len(KEYS) == count, f"{good} of {count} keys are good: {done.stderr.splitlines()[-1]}")


main(case)
