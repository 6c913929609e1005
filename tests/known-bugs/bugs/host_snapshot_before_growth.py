"""A pool of three memory nodes on one host gains two more hosts, 1 ms further away, and is repaired. Every key is overwritten. With
the compute nodes stopped, the first host goes back to a snapshot from before the growth. The other two stay up, are in `--pool`,
and have two of each partition's seats and a copy of every write.

Right: each key has its new value, or gets an error. --control takes the snapshot after the growth. --near leaves out the delay.
"""

import sys
import time

from harness.checks import expect, judge
from harness.hosts import Hosts
from harness.script import main


class Grown(Hosts):
    def node(self, words, listen):
        is_far = words[0] == "memory" and listen[0] != "127.0.0.1" and "--near" not in sys.argv
        return super().node([*words, *(["--delay", "1ms"] if is_far else [])], listen)

    def snapshot(self):
        self.stop_compute()
        copies = {node: node.copy_disk() for node in self.memory[:3]}
        self.start_compute()
        return copies


def case(lab, control):
    pool = Grown(lab, [1, 1, 1])
    pool.fill(3000)
    copies = None if control else pool.snapshot()
    for host in (2, 3):
        pool.grow(host)
        time.sleep(3)
    expect(pool.do("repair"), 0, "repair")
    copies = copies or pool.snapshot()
    values = pool.fill(3000, size=999)
    pool.await_safe()
    pool.stop_compute()
    for node, copy in copies.items():
        node.kill()
        node.replace_disk(copy)
    for node in copies:
        pool.boot(node)
    pool.add()
    time.sleep(3)
    counts = pool.read(values, 6)
    repair, check = pool.do("repair", seconds=8), pool.do("check")
    seen = f"{dict(counts)}. Then repair exited {repair} and check {check}, and {dict(pool.read(values, 6))}"
    return judge(not counts["stale"] and not counts["absent"], seen)


main(case)
