"""Something else fills the disk under a running memory node, which "does not stop it" (docs/internals/memory-node.md).
Default: XFS, after `cp -a` has put a copy of the stopped node's directory beside it (cp shares the blocks).
--sparse: ext4, after the directory was moved with `tar --sparse`-like holes (cp --sparse=always).
--btrfs: nothing but the file system (needs mkfs.btrfs). The control leaves out the copy, or uses ext4. Needs root.
"""

import os
import sys

from harness.checks import Bug, check
from harness.disks import file_system, fill
from harness.script import main, unshare
from harness.verbs import connect, last_words, memory_node

sparse, btrfs = "--sparse" in sys.argv, "--btrfs" in sys.argv


def case(lab, control):
    place = file_system(lab, "btrfs" if btrfs and not control else "ext4" if sparse or btrfs else "xfs", 600)
    node = memory_node(lab, lab.binary, place / "n", 64)
    node.start()
    connect(node)
    node.kill()
    if not control and not btrfs:
        lab.run("cp", "-a", *(["--sparse=always"] * sparse), str(place / "n"), str(place / "copy"))
        if sparse:
            node.replace_disk(place / "copy")
    node.start()
    v = connect(node)
    if not v:
        check(not control, last_words(node))
        return "refused at the start: " + last_words(node)
    fill(place)
    try:
        for done in range(600):
            v.write([(done * 100_000, 100_000, os.urandom(100_000))])
            v.reply()
    except ConnectionError:
        node.process.wait(5)
        check("No space" in last_words(node), last_words(node))
        raise Bug(f"after {done} writes: {last_words(node)}")
    return "600 writes passed"


unshare("--mount")
main(case)
