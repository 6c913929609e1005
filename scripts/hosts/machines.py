"""The list of hosts, and the processes that one of them runs."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

ROLES = ("memory", "compute", "valkey", "load", "operator")


def read_hosts(path: Path) -> dict[str, list[str]]:
    """By role. A line is `ROLE HOST`, and a host may have a line for each role."""
    hosts: dict[str, list[str]] = {role: [] for role in ROLES}
    for number, line in enumerate(path.read_text("utf-8-sig").splitlines(), 1):
        match line.partition("#")[0].split():
            case []:
                pass
            case [role, host] if role in ROLES and host not in hosts[role]:
                hosts[role].append(host)
            case _:
                raise SystemExit(f"{path}:{number}: expected one of {', '.join(ROLES)}, and a host that is new to it")
    if not hosts["load"]:
        raise SystemExit(f"{path} has no load host")
    # It runs `init`, `status` and `repair`, which can make a busy generator late.
    hosts["operator"] = hosts["operator"][:1] or hosts["load"][:1]
    return hosts


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def wait_until(what: str, holds: Callable[[], bool], seconds: float = 120) -> None:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise SystemExit(f"gave up waiting until {what}")
        time.sleep(0.1)


@dataclass(frozen=True)
class Machine:
    """This host. Its nodes outlive the step that started them, so they are known by files in `directory`."""

    name: str
    hosts: dict[str, list[str]]
    directory: Path
    out: Path
    secrets: Path

    def place(self, role: str) -> int | None:
        return self.hosts[role].index(self.name) if self.name in self.hosts[role] else None

    def password(self) -> str:
        return (self.secrets / "password").read_text("utf-8-sig").strip().splitlines()[0].strip()

    def start(self, node: str, command: Sequence[object]) -> None:
        """Does nothing if it is running."""
        if self.pid(node) is not None:
            return
        with (self.out / f"{node}.log").open("a") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        (self.directory / f"{node}.pid").write_text(f"{process.pid} {status_of(process.pid)[STARTED]}")

    def pid(self, node: str) -> int | None:
        return pid_in(self.directory / f"{node}.pid")

    def running(self) -> dict[str, int]:
        return running(self.directory)

    def send(self, node: str, number: signal.Signals) -> None:
        if (pid := self.pid(node)) is not None:
            os.kill(pid, number)


def running(directory: Path) -> dict[str, int]:
    return {file.stem: pid for file in directory.glob("*.pid") if (pid := pid_in(file)) is not None}


def pid_in(file: Path) -> int | None:
    # The file is empty while it is being written.
    with suppress(FileNotFoundError, ProcessLookupError, ValueError):
        pid, started = file.read_text().split()
        status = status_of(int(pid))
        # The number may have passed to another process. A zombie has its ports until its last thread ends.
        if status[STARTED] == started and (status[STATE], status[THREADS]) != ("Z", "1"):
            return int(pid)
    return None


# Fields of /proc/PID/stat, counted from after the command's name.
STATE, USER, SYSTEM, THREADS, STARTED = 0, 11, 12, 17, 19


def status_of(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
