"""Two clients overwrite 200 MB in a healthy pool of eight memory nodes and 1,024 partitions, until garbage has filled it.
Then `status` is run 30 times. No node fails, restarts, joins or leaves.

Right: it says ok and safe in most looks. The control only reads meanwhile.
"""

import random
import time

from harness.checks import Crew, judge, now
from harness.clients import Client
from harness.script import main
from harness.tools import Pool

KEYS, VALUE, LOOKS = 50_000, b"x" * 4000, 30


def case(lab, control):
    pool, written, is_writing = Pool(lab, range(1, 9), mib=192, partitions=1024), [], True

    def work(client):
        keys = [f"k{random.randrange(KEYS)}" for _ in range(200)]
        replies = client.many([("SET", key, VALUE) if is_writing else ("GET", key) for key in keys])
        written.append(replies.count("OK") * len(VALUE) / 1e6)

    with Crew() as crew:
        for _ in range(2):
            crew.repeat(lambda client=Client(pool): work(client), 0.005)
        while sum(written) < 1000:
            time.sleep(0.1)
        is_writing = not control
        time.sleep(2)
        began, before = now(), sum(written)
        looks = [pool.status() for _ in range(LOOKS)]
        rate = (sum(written) - before) / (now() - began)
    good = sum(look["ok"] and look["safe_to_stop_a_memory_node"] for look in looks)
    unchecked = sorted(look["partitions"]["unchecked"] for look in looks)
    return judge(
        good > LOOKS / 2,
        f"at {rate:.0f} MB/s, {good} of {LOOKS} looks were ok and safe, with {unchecked[0]} to {unchecked[-1]} partitions "
        f"unchecked",
    )


main(case)
