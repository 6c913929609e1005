"""Every memory node's journal hangs for 1.5 s under a forwarded `SET`, whose client gives up and whose link then breaks.

Right: if its answer says that it "will not be later", the key does not change afterwards. No bridge or cut can end
that wait, so nothing depends on a race. --control hangs no journal, and only loses the answer.
"""

import socket
import threading
import time

from harness.checks import check, expect, judge
from harness.cluster import Cluster
from harness.network import free_address
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    stalling = {"LD_PRELOAD": lab.shim("stall"), "STALL_DIR": str(lab.folder), "STALL_FROM": "0", "STALL_TO": "0"}

    class Stalling(Cluster):
        def node(self, words, listen):
            node = super().node(words, listen)
            node.env = stalling if words[0] == "memory" else {}
            return node

    cluster, stall = Stalling(lab, compute=1, mib=16, partitions=4), lab.folder / "journal-sync"
    link = lab.proxy(free_address())
    owner = cluster.add(link.target, link.address)
    cluster.settle(40)
    [key], port = cluster.keys_on(owner, 1), cluster.compute[0].any_key
    writer, reader = Connection(port), Connection(port)
    expect(writer.call("SET", key, "old"), "OK", "the first write")
    # After this silence any hang-up is a time-out, so the write is not sent again.
    time.sleep(0.3)
    link.replies.clear() if control else stall.touch()
    writer.send([("SET", key, "new")])
    time.sleep(0.2)
    writer.socket.shutdown(socket.SHUT_WR)
    time.sleep(0.05)
    link.sever()
    threading.Timer(1.25, stall.unlink, [True]).start()
    answer, seen = writer.read(), reader.call("GET", key)
    check(answer.endswith("will not be later"), f"the write got {answer}")
    time.sleep(2)
    last = reader.call("GET", key)
    return judge(last == seen, f"after that answer the key was {seen}, and then {last}")


main(case)
