"""A second `accept-loss` does not raise the pool's generation, so a restore that runs through it exits 0 with keys missing.

Steps: a pool of one copy on two memory nodes. Node 0 loses its disk: `accept-loss`, then `restore --only-missing`, as the manual says.
While that runs, node 1 loses its disk too, and that is accepted.
Right: the restore exits 1, or every key is there. --control: there was no earlier loss, and the keys were flushed instead.
"""

import time

from harness.checks import check, judge
from harness.network import text
from harness.script import main
from harness.tools import Pool, say


def case(lab, control):
    pool = Pool(lab, 2, 32, ["--copies", "1"])
    values, file, seed = pool.fill(8000), str(lab.folder / "backup"), text(pool.compute[0].listen)
    lab.run(lab.binary, "backup", file, "--cluster", seed)

    def lose(member):
        pool.destroy(pool.memory[member])
        pool.memory[member] = pool.spare()
        check(pool.do("accept-loss", "--member", member, "--address", pool.memory[member]) == 0, "accept-loss failed")
        time.sleep(1.5)
        say("generation", pool.reading("pool_generation") / 2)

    if control:
        pool.ask(pool.compute[0], "FLUSHALL")
    else:
        lose(0)
    restore = pool.background("restore", file, "--only-missing", "--cluster", seed, "--rate", "800KB", "--jobs", "1")
    time.sleep(5)
    check(restore.poll() is None, "the restore ended too soon")
    lose(1)
    said = restore.communicate(timeout=90)[0]
    counts = pool.read(values)
    return judge(
        restore.returncode or counts["right"] == len(values), f"exit {restore.returncode}, {dict(counts)}: {said}"
    )


main(case)
