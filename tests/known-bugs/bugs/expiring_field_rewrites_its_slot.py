"""Database 1 has a sorted set of 500,000 members, and a hash of 1,000 fields. Ten times a second, one member is changed and
one field is set with a life of 2 s. The bytes that the standby's memory nodes write in 15 s are counted.

Right: the large collection is patched, at about the cost of the change. --control gives the fields a life of 1,000 s.
The standby has `--delay 3s`. With --no-delay it shows only if the standby removes a field before the first cluster's removal arrives.
"""

import random
import sys
import time
from pathlib import Path

from harness.checks import check, judge
from harness.regions import Region, run_all
from harness.script import main

MEMBERS = 500_000


def case(lab, control):
    source, standby = Region(lab, mib=400), Region(lab, mib=400)
    client, member = source.client(1), "driver:{:030}".format
    def pairs(at):
        return (it for n in range(at, at + 5000) for it in (n, member(n)))
    run_all(client, (("ZADD", "drivers", *pairs(at)) for at in range(0, MEMBERS, 5000)), 1)
    client.call("HSET", "present", *range(2000))
    source.archive()
    copier = standby.follow(source, "--delay", "0s" if "--no-delay" in sys.argv else "3s")
    standby.await_standby()
    figures = [Path(f"/proc/{node.process.pid}/io") for node in standby.memory]
    def written():
        return sum(int(it.read_text().split("wchar:")[1].split()[0]) for it in figures)
    time.sleep(2)
    before = written()
    for n in range(150):
        client.call("ZADD", "drivers", random.random(), member(random.randrange(MEMBERS)))
        client.call("HSETEX", "present", "EX", 1000 if control else 2, "FIELDS", 1, f"driver{n}", 1)
        time.sleep(0.1)
    check(copier.running(), copier.said())
    mib = (written() - before) >> 20
    return judge(mib < 30, f"for 300 small changes, the standby's memory nodes wrote {mib} MiB")


main(case)
