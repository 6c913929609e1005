"""One thread of a node is kept far behind with its mailbox, while clients write to its keys and some of them hang up.

A client that stays must get every write applied once, in order. One that hangs up must have a prefix applied, which
agrees with its replies; all of it, if it hung up at once. In the control, none hangs up late.
Settings are NAME=VALUE words: seed, seconds, nodes and churn.
"""

import itertools
import socket
import time
from collections import Counter

from harness.checks import Crew, judge, now
from harness.protocol import Connection, Error, in_doubt
from harness.script import main
from harness.site import Site
from loads.operators import RANDOM, SET


def case(lab, control):
    site = Site(lab, lab.binary, [64] * 3, "--partitions", "16")
    for _ in range(int(SET.get("nodes", "1"))):
        site.add(env={"TENURE_THREADS": "2"})
    site.start_compute(0)
    time.sleep(2)
    address, names, seen, wrong, ended = site.compute[0].any_key, itertools.count(), Counter(), [], []
    others = [Connection(address, 30) for _ in range(160)]
    others[0].call("HSET", "{k}hash", *[word for n in range(16_000) for word in (f"{n:05}", "v")])
    for other in others:
        other.pipeline([("STRLEN", "k")] * 100 + [("HGET", "{k}hash", "other")])

    def crowd():
        began, some = now(), others[RANDOM.randrange(2) :: RANDOM.choice([1, 2])]
        [other.send([("HGET", "{k}hash", "other")] * 190) for other in some]
        seen.update(f"search: {reply!s:.8}" for other in some for reply in other.read_some(190))
        seen["longest ms"] = max(seen["longest ms"], int(1000 * (now() - began)))

    def write(style):
        key, count, delay = f"{{k}}{next(names)}", 0, RANDOM.choice([0, 0.05, 0.15]) * (style == "late")
        began = now()
        with Connection(address, 20) as connection:
            for burst in range(1 if style == "early" else 5):
                time.sleep(0.03 * bool(burst))
                connection.send([("APPEND", key, chr(65 + count + n)) for n in range(5)])
                count += 5
            if style != "stays":
                time.sleep(delay) if delay else None
                connection.socket.shutdown(socket.SHUT_WR)
            if style == "early" and now() - began > 0.01:
                style = "late"
            ended.append((style, key, count, connection.read_some(count)))

    with Crew() as crew:
        crew.repeat(crowd, 0.05)
        for style in ["stays", "stays" if control else "late", "early", "early", "early"] * 4:
            crew.repeat(lambda style=style: write(style), 0.02)
        deadline = now() + int(SET.get("seconds", "25"))
        while time.sleep(1) or now() < deadline:
            if "churn" in SET:
                site.compute[-1].drain()
                site.compute[-1].start()
                time.sleep(2)
    with Connection(address) as reader:
        for style, key, count, replies in ended:
            value, done = reader.call("GET", key) or b"", [it for it in replies if not isinstance(it, Error)]
            is_sure = len(replies) == count and not any(map(in_doubt, replies))
            seen[f"{style}: {'all' if len(done) == count else 'refused' if is_sure else 'unsure'}"] += 1
            is_prefix = value == bytes(range(65, 65 + len(value))) and done == list(range(1, len(done) + 1))
            is_told = len(value) == len(done) if is_sure else len(value) >= len(done)
            if not is_prefix or not is_told or style != "late" and len(done) < count:
                wrong.append((style, value, [f"{reply!s:.8}" for reply in replies]))
    return judge(not wrong, f"{dict(seen)}; {len(wrong)} wrong {wrong[:3]}")


main(case)
