"""A loop file system is shut down, losing its unsynced metadata, during a first start or an
upgrade from OLD_BINARY, if that is set. The next start must serve what was acknowledged. Needs root."""

import collections
import os
import random
import shutil
import time

from harness.checks import Bug, check, now
from harness.disks import file_system
from harness.script import main, unshare
from harness.verbs import connect, last_words, memory_node


def case(lab, control):
    stats = collections.Counter()
    for kind in ("ext4", "xfs"):
        place, end = file_system(lab, kind, 400), now() + 30
        node = memory_node(lab, lab.binary, place / "a/b/n", 32)
        while now() < end:
            node.log.write_text("")
            is_upgrade = "OLD_BINARY" in os.environ and random.random() < 0.6
            value = None
            if is_upgrade:
                node.command[0] = os.environ["OLD_BINARY"]
                node.start()
                v = connect(node)
                value = os.urandom(9000)
                v.write([(70000, 9000, value)])
                v.reply()
                node.kill()
                node.command[0] = lab.binary
            node.start()
            if random.random() < 0.25:
                v = connect(node)
                value = os.urandom(9000)
                v.write([(70000, 9000, value)])
                v.reply()
            else:
                time.sleep(random.random() * (0.04 if is_upgrade else 0.08))
            check(os.path.ismount(place), "not our mount")
            lab.run("xfs_io", "-x", "-c", "shutdown", str(place))
            node.kill()
            served = node.log.read_text().count("serving") > is_upgrade
            lab.run("umount", str(place))
            lab.run("mount", "-o", "loop", f"{place}.img", str(place))
            node.start()
            v = connect(node)
            if not v:
                raise Bug(f"{kind}: {last_words(node)}")
            if value and v.read(70000, 9000) != value:
                raise Bug(f"{kind}: a write was lost")
            node.kill()
            shutil.rmtree(place / "a")
            stats[kind, "upgrade" if is_upgrade else "first", "after" if served else "during"] += 1
    return str(dict(stats))


unshare("--mount")
main(case)
