"""A cluster with an archive in a folder."""

import json
import subprocess
import time

from harness.checks import wait_for
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection


class Archived(Cluster):
    def __init__(self, lab, compute=1, partitions=8, **shape):
        super().__init__(lab, compute=compute, partitions=partitions, **shape)
        self.url = str(lab.folder / "archive")

    @property
    def node_flags(self):
        return "--cluster", ",".join(text(node.listen) for node in self.live())

    def client(self):
        return self.lab.cleanup.enter_context(Connection(self.live()[0].any_key, 30))

    def restart_memory_on(self, machines):
        for member, machine in zip(self.memory, machines, strict=True):
            member.kill()
            member.env = machine
            member.start()

    def archive(self, **settings):
        """Starts an archiver, and waits until it covers the present."""
        words = self.lab.binary, "archive", self.url, *self.node_flags
        archiver = self.lab.spawn(*words, stderr=subprocess.DEVNULL, **settings)
        self.await_cover(time.time())
        return archiver

    def covered(self):
        said = self.attempt("status", "--archive", self.url, "--json").stdout
        return (json.loads(said or "{}").get("archive") or {}).get("covered") or [[0, 0]]

    def await_cover(self, moment):
        wait_for(lambda: self.covered()[-1][1] > moment, "the archive covers that time", 60)

    def rewinding(self, to, *words):
        words = "--from", self.url, "--to", str(to), "--match", "trip:*", *words
        return self.lab.binary, "rewind", *words, *self.node_flags

    def rewind(self, to, *words):
        return self.lab.attempt(*self.rewinding(to, *words))


def next_second():
    """Waits into the next second, and returns it."""
    time.sleep(1.05 - time.time() % 1)
    return int(time.time())
