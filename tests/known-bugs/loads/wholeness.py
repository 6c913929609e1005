"""Rolls back memory nodes while few, busy partitions keep taking up and leaving their outer members.

Whenever `status` first says safe, or `repair` ends, the compute nodes are killed at once, and `check` must find
both copies of everything. Settings are NAME=VALUE words: seed, seconds, nodes, partitions, keys and mib.
"""

import json
import signal
import time
from collections import Counter

from harness.checks import Bug, now
from harness.script import main
from harness.tools import Pool, say
from loads.operators import RANDOM, SET
from loads.outages import Batches


class Few(Pool):
    def settle(self):
        self.await_safe()

    def roll_back(self, node):
        copy = node.copy_disk()
        time.sleep(RANDOM.choice([0.05, 0.2, 0.5, 1.5]))
        how = RANDOM.choice(["alone", "alone", "frozen", "killed"])
        for owner in self.compute * (how != "alone"):
            owner.freeze() if how == "frozen" else owner.kill()
        self.destroy(node)
        copy.rename(node.disk)
        self.boot(node)
        for owner in self.compute * (how != "alone"):
            owner.signal(signal.SIGCONT) if how == "frozen" else owner.start()
        return how

    def is_soon_safe(self):
        deadline = now() + 1.5
        while now() < deadline:
            if (self.look() or {}).get("safe_to_stop_a_memory_node"):
                return True
        return False

    def audit(self, why):
        for owner in self.compute:
            owner.kill()
        failed = self.do("check", "--json", "--log", "off", lines=0)
        report = json.JSONDecoder().raw_decode(self.output[self.output.index("{") :])[0]
        report.pop("space", None)
        say(why, report)
        if failed or report.get("single_copy_bytes"):
            raise Bug(f"after {why}, check found {report}")
        for owner in self.compute:
            owner.start()


def case(lab, _):
    hosts = range(1, int(SET.get("nodes", "6")) + 1)
    pool = Few(lab, hosts, int(SET.get("mib", "16")), partitions=int(SET.get("partitions", "2")))
    load, deadline, seen = (
        Batches(pool, int(SET.get("keys", "18000"))),
        now() + int(SET.get("seconds", "60")),
        Counter(),
    )
    load.start()
    while now() < deadline:
        number = RANDOM.randrange(len(pool.memory))
        how = pool.roll_back(pool.memory[number])
        verdict = "safe" if pool.is_soon_safe() else "repaired"
        if verdict == "repaired" and pool.do("repair", seconds=40, lines=0):
            raise Bug(f"repair failed: {pool.output[-400:]}")
        pool.audit(f"node {number} rolled back, {how}, {verdict}")
        pool.await_safe()
        seen[verdict] += 1
    load.verify()
    return f"{dict(seen)}, {load.count} requests"


if __name__ == "__main__":
    main(case)
