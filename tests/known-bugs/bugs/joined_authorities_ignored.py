"""The manual's rotation of the authority, with files that were saved with a byte-order mark, and joined by `cat`.
OpenSSL accepts both authorities in that file. Then the certificates are replaced, and two memory nodes restart in turn.

--no-newline: instead, the first file lacks its last line's end, so OpenSSL refuses the joined one.
Right: "no request fails", or the node says that the file is unusable. --control: plain files.
"""

import sys
import time

from harness.checks import Bug
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    cluster, authorities = Cluster(lab, compute=1, tls=True), lab.folder / "ca.pem"
    node, old = cluster.compute[0], authorities.read_text()
    application = Connection(node.any_key, 8, cluster.tls)
    assert application.call("SET", "key", "before") == "OK"
    staged = type(lab)(lab.binary, lab.folder / "new")
    staged.folder.mkdir()
    staged.certificates()
    new = (staged.folder / "ca.pem").read_text()
    if control:
        authorities.write_text(old + new)
    elif "--no-newline" in sys.argv:
        authorities.write_text(old.strip() + new)
    else:
        authorities.write_text(f"\ufeff{old}\ufeff{new}")
        lab.run("openssl", "verify", "-CAfile", "ca.pem", "node.pem", "new/node.pem")
    time.sleep(2.5)
    if "keeping the TLS authorities" in node.log.read_text():
        return "the node said that the file is unusable"
    for name in ("node.pem", "node.key"):
        (staged.folder / name).replace(lab.folder / name)
    time.sleep(2.5)
    for memory in cluster.memory[:2]:
        memory.kill()
        memory.start()
        time.sleep(3)
    if (replies := application.pipeline([("SET", "key", "after")])) != ["OK"]:
        raise Bug(f"the new authority was ignored with no warning, and a write got {replies[0]:.170}")
    return "the write succeeded"


main(case)
