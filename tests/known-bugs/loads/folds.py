"""Overwrites a crowded pool through long outages, so that copies are folded: BINARY [SEED] [SECONDS].

After each outage one disk may be old or empty, and is repaired. Every key is read by new compute nodes during each outage,
and a backup is compared too.
"""

import random
import shutil
import sys

from harness.backups import read_backup
from harness.checks import judge, now
from harness.clients import Client
from harness.cluster import Cluster
from harness.network import text
from harness.script import main
from harness.tools import say

MIB = 24


def case(lab, _):
    seed, seconds = map(int, [*sys.argv[2:], *["1", "60"][len(sys.argv) - 2 :]])
    rng, end, may = random.Random(seed), now() + seconds, {}
    members, segment = rng.choice([3, 3, 4]), rng.choice(["32KiB", "128KiB"])
    site = Cluster(lab, compute=0, memory=members, mib=MIB, partitions=4, init_args=["--segment-size", segment])
    site.start_compute(2)
    client, sizes = Client(site), rng.choice([[1000], [100, 3000], [300] * 60 + [5000, 40000]])
    count = int((members - 1) * MIB * 2**20 * 0.65 / 2 / (sum(sizes) / len(sizes) + 48))

    def write(numbers):
        values = {f"k{number}": rng.randbytes(rng.choice(sizes)) for number in numbers}
        commands = [("SET", key, value, *rng.choice([(), ("EX", 9999)])) for key, value in values.items()]
        brief = [("SET", f"brief{rng.random()}", "x" * 500, "PX", rng.randint(1, 3000)) for _ in range(10)]
        for (key, value), reply in zip(values.items(), client.many(commands + brief)):
            may[key] = {value} if reply == "OK" else may.get(key, {None}) | {value}

    def verify(source, values):
        wrong = [(key, repr(value)[:200]) for key, value in zip(may, values) if value not in may[key]]
        judge(not wrong, f"{len(wrong)} keys were wrong in {source}: {wrong[:3]}")

    def read_afresh():
        for node in site.compute:
            node.kill()
            node.start()
        verify("the pool", client.many([("GET", key) for key in may]))

    for first in range(0, count, 500):
        write(range(first, first + 500))
    while now() < end:
        away, spoilt, harm = *rng.choices(site.memory, k=2), rng.choice(["none", "none", "old", "old", "empty"])
        old, batches = spoilt.copy_disk(), count * rng.choice([1, 2, 3]) // 500
        write(rng.sample(range(count), 500))
        away.kill()
        for _ in range(batches):
            write(number for number in rng.sample(range(count), 600) if number % 5)
            if rng.random() < 3 / batches:
                (node := rng.choice(site.compute)).kill()
                node.start()
            if rng.random() < 1 / batches and spoilt is not away:
                shutil.rmtree(old)
                spoilt.copy_disk()
        read_afresh()
        lab.run(lab.binary, "backup", "backup", "--cluster", text(site.compute[0].address))
        saved = {key.decode(): value for key, _, _, value in read_backup(lab.folder / "backup")}
        (lab.folder / "backup").unlink()
        verify("a backup", map(saved.get, may))
        away.start()
        site.wait_safe()
        if harm != "none":
            spoilt.kill()
            spoilt.replace_disk(old if harm == "old" else None)
            spoilt.start()
            spoilt.wait_listening()
            site.tool("repair")
            site.wait_safe()
        for leftover in (old, spoilt.disk.with_suffix(".lost")):
            shutil.rmtree(leftover, ignore_errors=True)
        say(f"{site.memory.index(away)} was away; harm to {site.memory.index(spoilt)}: {harm}")
        checks = (site.attempt("check", "--json") for _ in range(3))
        judge(any(not (last := it).returncode and '"single_copy_bytes": 0' in it.stdout for it in checks), str(last))
    read_afresh()
    return f"{len(may)} keys on {members} members, with segments of {segment}"


main(case)
