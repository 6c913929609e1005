"""An archived cluster, its followers, and ways to compare them."""

import base64
import json
import time

from harness.checks import check, wait_for
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection, Error


class Tool:
    """A subcommand in the background."""

    def __init__(self, lab, *words, **options):
        self.log = lab.folder / f"{words[0]}-{next(lab.names)}.log"
        with self.log.open("a") as log:
            self.process = lab.spawn(lab.binary, *words, **{"stdout": log, "stderr": log} | options)

    def running(self):
        return self.process.poll() is None

    def kill(self):
        self.process.kill()
        self.process.wait()

    def stop(self):
        self.process.terminate()
        return self.process.wait(20)

    def said(self):
        return last_line(self.log.read_text())


def last_line(output):
    return " ".join(output.strip().rpartition("error:")[2].splitlines()[-4:])[-300:]


class Region(Cluster):
    def __init__(self, lab, compute=1, partitions=4, **shape):
        super().__init__(lab, compute=compute, partitions=partitions, **shape)
        self.url = str(lab.folder / f"archive-{next(lab.names)}")

    @property
    def flags(self):
        return "--cluster", ",".join(text(node.listen) for node in self.compute)

    def client(self, database=0):
        connection = Connection(self.live()[0].any_key, 60)
        self.lab.cleanup.callback(connection.close)
        check(connection.call("SELECT", database) == "OK", "cannot select")
        return connection

    def archive(self, *words):
        archiver = Tool(self.lab, "archive", self.url, *self.flags, *words)
        self.await_archive()
        return archiver

    def await_archive(self):
        """Until it covers the present."""
        words = self.lab.binary, "changes", "--from", self.url, "--match", "-", "--until", "now"
        wait_for(lambda: self.lab.attempt(*words).returncode == 0, "the archive covers the present", 60)

    def follow(self, source, *words):
        return Tool(self.lab, "standby", "--from", source.url, *self.flags, *words)

    def promote(self, source, *words, seconds=60):
        words = "standby", "--from", source.url, *self.flags, "--promote", *words
        return self.lab.attempt(self.lab.binary, *words, seconds=seconds)

    def standby_status(self):
        return json.loads(self.attempt("status", "--standby", "--json").stdout or "{}").get("standby") or {}

    def await_standby(self, seconds=30):
        moment = time.time()
        wait_for(lambda: (self.standby_status().get("until") or 0) > moment, "the standby catches up", seconds)

    def changes(self, *words, seconds=60):
        return self.lab.attempt(self.lab.binary, "changes", "--from", self.url, *words, seconds=seconds)

    def lose(self):
        for node in self.compute + self.memory:
            node.kill()


def run_all(client, commands, at_once=200):
    commands = list(commands)
    for start in range(0, len(commands), at_once):
        for reply in client.pipeline(commands[start : start + at_once]):
            check(not isinstance(reply, Error), reply)


def lines_of(output):
    return [json.loads(line) for line in output.splitlines()]


def raw(word):
    return base64.b64decode(word["base64"]) if isinstance(word, dict) else word.encode()


def leave_a_gap(source, archiver, *words):
    """With no archiver, one key is written until the pool has been filled twice. Returns the next archiver."""
    archiver.kill()
    run_all(source.client(), [("SET", "filler", "x" * 150_000)] * 1500 + [("DEL", "filler")], at_once=1)
    archiver = Tool(source.lab, "archive", source.url, *source.flags, *words)
    wait_for(lambda: "a gap: the log was freed" in archiver.log.read_text(), "the archive has a gap")
    time.sleep(1.5)
    return archiver
