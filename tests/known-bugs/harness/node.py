"""One process of the product, and the faults that it can suffer."""

from __future__ import annotations

import contextlib
import shutil
import signal
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from harness.checks import check, expect, wait_for
from harness.network import Proxy, text
from harness.protocol import Address


@dataclass(eq=False)
class Node:
    """One process. `address` is where clients are sent, and `listen` where it listens."""

    command: list[str]
    log: Path
    listen: Address
    address: Address
    any_key: Address = ("", 0)
    env: dict[str, str] = field(default_factory=dict)
    proxies: list[Proxy] = field(default_factory=list)
    process: subprocess.Popen[bytes] | None = None
    frozen: bool = False

    def start(self) -> None:
        self.frozen = False
        with self.log.open("ab") as log:
            command = [*self.command, "--listen", text(self.listen)]
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.env)

    def running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def signal(self, number: signal.Signals) -> None:
        assert self.process
        self.frozen = number == signal.SIGSTOP
        self.process.send_signal(number)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def drain(self) -> float:
        self.signal(signal.SIGTERM)
        took = wait_for(lambda: not self.running(), "a drained node exits", 35)
        expect(self.process and self.process.returncode, 0, "a drained node's exit status")
        return took

    def freeze(self) -> None:
        """Returns once the process has stopped."""
        self.signal(signal.SIGSTOP)
        while self.status("State") != "T":
            check(self.running(), "a node exited instead of stopping")

    def status(self, name: str) -> str:
        """One figure from the kernel, or "0" once the process has ended."""
        assert self.process
        with contextlib.suppress(OSError, IndexError):
            return Path(f"/proc/{self.process.pid}/status").read_text().split(f"{name}:")[1].split()[0]
        return "0"

    def peak_mib(self) -> int:
        return int(self.status("VmHWM")) // 1024

    @property
    def disk(self) -> Path:
        """A memory node's directory."""
        return Path(self.command[self.command.index("--dir") + 1])

    def copy_disk(self) -> Path:
        """Takes a snapshot of a running memory node, which is paused meanwhile."""
        self.freeze()
        copy = shutil.copytree(self.disk, self.disk.with_suffix(".copy"))
        self.signal(signal.SIGCONT)
        return Path(copy)

    def replace_disk(self, copy: Path | None) -> None:
        """Gives a stopped memory node that snapshot, or else nothing."""
        self.disk.rename(self.disk.with_suffix(".lost"))  # Deleting it can take many seconds.
        if copy:
            copy.rename(self.disk)


def kill_together(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.signal(signal.SIGKILL)
    for node in nodes:
        node.kill()
