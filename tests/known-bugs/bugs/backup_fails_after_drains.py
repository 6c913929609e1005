"""A backup reads a partition of 20 MB, which takes 20 s at its `--rate`. Meanwhile the two fullest of five memory nodes are
drained, one at a time, and each is stopped once its drain has ended. With `--replace`, each instead loses its disk, and
`repair` ends before the next does.

Right: the backup exits 0 with every key. The control drains or wipes only the first.
"""

import sys
import time

from harness.backups import read_backup
from harness.checks import judge
from harness.network import text
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, range(1, 6), mib=96)
    values, path = pool.fill(20_000, "{a}"), lab.folder / "backup"
    fullest = sorted(pool.status()["memory_nodes"], key=lambda node: -node["used_bytes"])
    victims = {node["id"]: pool.memory[node["id"]] for node in fullest[: 1 if control else 2]}
    words = ("backup", str(path), "--cluster", text(pool.live()[0].listen), "--rate", "1MiB")
    with (lab.folder / "backup.log").open("w") as log:
        backup = lab.spawn(lab.binary, *words, stderr=log, env={})
    time.sleep(1)
    for number, node in victims.items():
        if "--replace" in sys.argv:
            pool.destroy(node)
            pool.boot(node)
            pool.tool("repair")
        else:
            pool.tool("repair", "--drain", str(number))
            pool.memory.remove(node)
            node.kill()
    status = backup.wait(120)
    pool.tool("check")
    saved = 0 if status else sum(values[key.decode()] == value for key, _, _, value in read_backup(path))
    said = (lab.folder / "backup.log").read_text().strip()[-400:]
    return judge(saved == len(values), f"the pool is sound, and the backup exited {status} with {saved} keys: {said}")


main(case)
