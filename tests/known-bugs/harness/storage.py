"""A cluster with a client that shows refusals, for filling a pool."""

from __future__ import annotations

import hashlib
import json
import os
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from harness.checks import Failure, now, wait_for
from harness.cluster import Cluster
from harness.lab import Lab
from harness.node import kill_together
from harness.protocol import Address, Command, Connection, Error, owner_in


class Store(Cluster):
    """A cluster whose memory nodes have these sizes in MiB, made by `init` with these flags and no others."""

    def __init__(self, lab: Lab, sizes: Sequence[int], flags: Sequence[str] = (), compute: int = 2) -> None:
        self.connections: dict[Address, Connection] = {}
        self.map: Any = []
        super().__init__(lab, compute, len(sizes), sizes, partitions=None, init_args=flags)

    def await_founders(self) -> None:
        self.await_ok()

    def restart_with(self, binary: str) -> None:
        """Kills every node, and starts each with that program."""
        kill_together(self.compute + self.memory)
        self.lab.binary, self.map, self.connections = binary, [], {}
        for node in self.memory + self.compute:
            node.command[0] = binary
            node.start()

    def command(self, *words: str, seconds: float = 90) -> tuple[int, str]:
        done = self.attempt(*words, seconds=seconds)
        return done.returncode, (done.stdout + done.stderr).strip()

    def report(self) -> Any:
        """What `check --json` prints, whatever its exit status."""
        return json.JSONDecoder().raw_decode(self.command("check", "--json")[1])[0]

    def await_ok(self, field: str = "ok", seconds: float = 40) -> None:
        """Until that field of `status` has been true, with nothing moving, for a second."""

        def is_so() -> bool:
            code, said = self.command("status", "--json")
            status = json.JSONDecoder().raw_decode(said)[0] if code == 0 else None
            return bool(status and status["ok"] and status[field] and not status["partitions"]["moving"])

        wait_for(lambda: is_so() and not time.sleep(1) and is_so(), f"status has {field}", seconds)

    def once(self, commands: Sequence[Command], timeout: float = 10) -> list[Any]:
        """Sends each command once, pipelined to its key's owner. A reply that never came is an Error too."""
        replies: list[Any] = [Error("closed, or no reply in time")] * len(commands)
        for node in [] if self.map else self.live():
            try:
                self.map = self.map or self.slots(node)
            except OSError:
                continue
        groups: dict[Address | None, list[int]] = {}
        for index, command in enumerate(commands):
            groups.setdefault(owner_in(self.map, command[1]), []).append(index)
        groups.pop(None, None)
        for address, indexes in groups.items():
            try:
                if address not in self.connections:
                    self.connections[address] = Connection(address, timeout)
                self.connections[address].send([commands[index] for index in indexes])
                for index in indexes:
                    replies[index] = self.connections[address].read()
            except OSError:
                if address in self.connections:
                    self.connections.pop(address).close()
        if any(isinstance(reply, Error) and reply.startswith(("closed", "MOVED", "CLUSTERDOWN")) for reply in replies):
            self.map = []
        return replies

    def insist(self, commands: Iterable[Command], seconds: float = 10, batch: int = 200) -> list[Any]:
        """Repeats what got an error, until `seconds` have passed with no progress. Returns the last replies."""
        commands = list(commands)
        replies: list[Any] = [Error("unsent")] * len(commands)
        pending, deadline = list(range(len(commands))), now() + seconds
        while pending and now() < deadline:
            for start in range(0, len(pending), batch):
                part = pending[start : start + batch]
                for index, reply in zip(part, self.once([commands[index] for index in part])):
                    replies[index] = reply
                    deadline = deadline if isinstance(reply, Error) else now() + seconds
                if now() > deadline:
                    break
            pending = [index for index in pending if isinstance(replies[index], Error)]
            time.sleep(0.06 if pending else 0)
        return replies

    def put_all(self, values: dict[str, bytes], batch: int = 200) -> None:
        replies = self.insist((("SET", key, value) for key, value in values.items()), batch=batch)
        if set(replies) != {"OK"}:
            raise Failure(f"loading: {tally(replies)}")

    def read_all(
        self, values: dict[str, bytes], seconds: float = 10, batch: int = 200
    ) -> tuple[list[str], dict[str, str]]:
        """The keys that read wrongly, and those that got only errors."""
        replies = dict(zip(values, self.insist((("GET", key) for key in values), seconds, batch)))
        errors = {key: reply for key, reply in replies.items() if isinstance(reply, Error)}
        return [key for key, reply in replies.items() if key not in errors and reply != values[key]], errors


def value_of(name: str, size: int) -> bytes:
    return (f"<{name}>".encode() + hashlib.shake_128(name.encode()).digest(min(size, 4096)) * (size // 4096 + 1))[:size]


def tally(replies: Iterable[Any]) -> dict[str, int]:
    words = (str(reply)[:110] if isinstance(reply, (str, int)) else type(reply).__name__ for reply in replies)
    return dict(Counter(words).most_common(4))


def flip(path: Path, offset: int, bit: int = 0) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1 << bit]))
        file.flush()
        os.fsync(file.fileno())
