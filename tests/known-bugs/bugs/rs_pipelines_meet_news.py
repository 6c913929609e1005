"""A default blocking redis-rs client sends only pipelines of three keys, all on two nodes that stay. Two nodes join, and take
some of those keys. Then a third of the first nodes, which never had one of them, leaves.

Right: "joins and leaves give these libraries no errors". --control: no node leaves.
"""

import random
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

from harness.checks import expect, judge
from harness.cluster import Cluster
from harness.libraries import rust_driver
from harness.network import text
from harness.script import main


def case(lab, control):
    program, cluster = str(Path(rust_driver()).with_name("redis-rs-pipes")), Cluster(lab)
    time.sleep(5)
    first, second, leaver = cluster.compute
    keys = cluster.keys_on(first, 30) + cluster.keys_on(second, 30)
    client = lab.spawn(program, text(first.address), stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def errors():
        seen = Counter()
        for _ in range(100):
            print(*random.sample(keys, 3), file=client.stdin, flush=True)
            answer = client.stdout.readline().strip()
            seen["MOVED" if "Moved" in answer else answer] += 1
        return {error: count for error, count in seen.items() if error != "ok"}

    expect(errors(), {}, "errors at the start")
    cluster.add(), cluster.add()
    time.sleep(5)
    expect(errors(), {}, "errors after the joins")
    if not control:
        leaver.signal(signal.SIGTERM)
        leaver.process.wait(60)
    rounds = [time.sleep(1.5) or errors() for _ in range(5)]
    return judge(not any(rounds), f"in rounds of 100 pipelines, 1.5 s apart, the errors were {rounds}")


main(case)
