"""One connection of a restore goes silent just as it sends a batch of writes. No node fails, and no key changes owner.

- By default it is `restore --overwrite`, the requests are lost, and the keys that they would replace expire meanwhile.
- With `--scan` it is `restore --only-missing`, a client lists the keys before the requests arrive, and the replies are lost.

Right: the restore exits 0 with every key, since nobody has written any. The control has no deadlines, or no listing.
"""

import contextlib
import socket
import sys
import time

from harness.checks import check, expect, judge
from harness.network import Proxy, free_address, text
from harness.protocol import Connection
from harness.script import main
from harness.site import Site


class Trap(Proxy):
    """Calls `spring` once, before it passes on a load. Then that connection loses its replies, or else its requests."""

    spring, loses_replies, silent = None, True, None

    def pump(self, source, sink, gate):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if self.spring and b"TENURE.LOAD" in data and b"COMMAND" not in data:
                    spring, self.spring = self.spring, None
                    self.silent = sink if self.loses_replies else source
                    spring()
                if source is not self.silent:
                    sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def case(lab, control):
    site, listen = Site(lab, lab.binary, [128] * 3, "--partitions", "16"), free_address()
    trap = Trap(listen)
    lab.cleanup.callback(trap.close)
    node = site.add(listen, trap.address)
    site.start_compute(0)
    keys, client = [f"k{n}" for n in range(2000)], Connection(listen, 30)

    def set_all(*words):
        expect(set(client.pipeline([("SET", key, *words) for key in keys])), {"OK"}, "SET")

    set_all("saved")
    lab.run(lab.binary, "backup", "backup", "--cluster", text(listen))
    expect(client.call("FLUSHALL"), "OK", "FLUSHALL")

    def list_keys():
        cursor = 0
        while not control and (cursor := int(client.call("SCAN", cursor, "COUNT", 1000)[0])):
            pass

    if "--scan" in sys.argv:
        flags, trap.spring = ["--only-missing"], list_keys
    else:
        set_all("old", *([] if control else ["EX", 3]))
        flags, trap.spring, trap.loses_replies = ["--overwrite"], lambda: None, False
    began = time.monotonic()
    done = lab.attempt(lab.binary, "restore", "backup", *flags, "--cluster", text(node.address), seconds=100)
    check(trap.silent, "no connection went silent")
    said = f"the restore exited {done.returncode} after {time.monotonic() - began:.0f} s"
    missing = client.pipeline([("GET", key) for key in keys]).count(None)
    return judge(not done.returncode and not missing, f"{said}, and {missing} keys are missing: {done.stdout[:130]}")


main(case)
