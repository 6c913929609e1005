"""An export is paused with one change on its way. A minute later the standby is in use, and the change arrives.

The change is a new key, which the application has deleted meanwhile, or with --library a library that it has replaced.
The minute passes by a step of the standby's clock, or with --wait by waiting. --tenure: the standby is a cluster, not Valkey.
Right: the application's change stands. --control: the export's change is not held up.
"""

import contextlib
import os
import signal
import struct
import sys
import threading
import time
import uuid
from unittest import mock

from harness.checks import check, judge, wait_for
from harness.cluster import Cluster
from harness.network import Proxy, free_address, text
from harness.protocol import Connection
from harness.script import main
from harness.valkey import start_valkey


class Holder(Proxy):
    def __init__(self, target):
        self.has_it, self.may_pass = threading.Event(), threading.Event()
        super().__init__(target)

    def pump(self, source, sink, gate):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if gate is self.requests and b"exported" in data:
                    self.has_it.set()
                    self.may_pass.wait()
                sink.sendall(data)


def library(word):
    return f"#!lua name=words\nredis.register_function('word', function() return '{word}' end)"


def case(lab, control):
    source, offset = Cluster(lab, compute=1, mib=16, partitions=4), lab.folder / "offset"
    (lab.folder / "boot-id").write_text(f"{uuid.uuid4()}\n")
    offset.write_bytes(bytes(8))
    with mock.patch.dict(os.environ, LD_PRELOAD=lab.shim("clock"), MACHINE=str(lab.folder)):
        if "--tenure" in sys.argv:
            cluster, way = Cluster(lab, compute=0, mib=16, partitions=4), Holder(free_address())
            standby = cluster.add(way.target, way.address).any_key
            cluster.settle()
        else:
            way = Holder(standby := start_valkey(lab))
    lab.cleanup.callback(way.close)
    ours, theirs = Connection(source.compute[0].any_key, 30), Connection(standby, 30)
    words = "export", "--follow", "--to", text(way.address), "--cluster", text(source.compute[0].address)
    export = source.background(*words)
    check(any("Following" in line for line in export.stdout), "the export did not follow")

    if "--library" in sys.argv:
        early, late = (("FUNCTION", "LOAD", "REPLACE", library(word)) for word in ("exported", "theirs"))
        read, expected = ("FCALL", "word", 0), b"theirs"
    else:
        early, late, read, expected = ("SET", "key", "exported"), ("DEL", "key"), ("GET", "key"), None
    ours.call(*early)
    check(way.has_it.wait(30), "the change was not exported")
    export.send_signal(signal.SIGSTOP)
    if control:
        way.may_pass.set()
        wait_for(lambda: theirs.call(*read) == b"exported", "the change arrives")
    end = time.time() + 60
    with offset.open("r+b") as file:
        file.write(struct.pack("q", 0 if "--wait" in sys.argv else 61_000))
    wait_for(lambda: int(theirs.call("TIME")[0]) > end, "a minute passes at the standby", 90)
    theirs.call(*late)
    check(theirs.call(*read) == expected, "the application's change failed")
    way.may_pass.set()
    time.sleep(1)
    return judge((found := theirs.call(*read)) == expected, f"the standby has {found}")


main(case)
