"""A `tenure dev` cluster, driven through its console."""

import json
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

COMPUTE_NODES = 4
PATIENCE_SECONDS = 60
# After the first nodes come one that joins, and a forwarder with two ports.
FORWARDER = COMPUTE_NODES + 1
ANY_KEY = FORWARDER + 1
# The forwarder has two threads, and the second takes the port after its any-key port.
GATEWAY = ANY_KEY + 2
PORTS = GATEWAY + 1


def wait_until(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)


def output_of(*command: str) -> str:
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_SECONDS, check=False)
    assert done.returncode == 0, f"{command} failed:\n{done.stdout}{done.stderr}"
    return done.stdout + done.stderr


class Cluster:
    """Compute node N listens on port + N. Node 0 is the clients' seed, and is never harmed."""

    def __init__(self, process: "subprocess.Popen[str]", tenure: str, port: int, directory: Path) -> None:
        self.process = process
        self.tenure = tenure
        self.directory = directory
        self.port = port
        self.seed = f"127.0.0.1:{port}"
        self.gateway = f"127.0.0.1:{port + GATEWAY}"
        self.await_line("The cluster is ready")

    def await_line(self, text: str) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            assert not line.startswith("error") and " ended (" not in line or "SIGKILL" in line, line
            if text in line:
                return
        raise AssertionError("tenure dev has stopped")

    def order(self, command: str, answer: str) -> None:
        print(command, file=self.process.stdin, flush=True)
        self.await_line(answer)

    def slot_map(self) -> str:
        return output_of("valkey-cli", "-p", str(self.port), "--json", "CLUSTER", "SLOTS")

    def has_slots(self, node: int) -> bool:
        return any(owner[1] == self.port + node for _, _, owner, *_ in json.loads(self.slot_map()))

    def can_lose_memory_node(self) -> bool:
        pool = (self.directory / "pool").read_text().strip()
        done = subprocess.run([self.tenure, "status", "--json", "--pool", pool], capture_output=True, check=False)
        return done.returncode == 0 and json.loads(done.stdout)["safe_to_stop_a_memory_node"]

    def start_forwarder(self, stack: ExitStack) -> str:
        """Returns the any-key address of a node that lasts as long as `stack`."""
        own, any_key = (f"127.0.0.1:{self.port + node}" for node in (FORWARDER, ANY_KEY))
        pool = (self.directory / "pool").read_text().strip()
        flags = ["--pool", pool, "--listen", own, "--any-key-listen", any_key, "--threads", "2", "--log", "warn"]
        stack.callback(stack.enter_context(subprocess.Popen([self.tenure, "compute", *flags])).kill)
        wait_until("the forwarder has slots", lambda: self.listens(ANY_KEY) and self.has_slots(FORWARDER))
        return any_key

    def start_gateway(self, stack: ExitStack, users: str) -> str:
        """Returns the address of a further one, which takes a forwarder's any-key port and lasts as long as `stack`."""
        address, file = f"127.0.0.1:{self.port + ANY_KEY}", self.directory / "users.acl"
        file.write_text(users)
        flags = ["--cluster", self.seed, "--listen", address, "--acl-file", str(file), "--log", "warn"]
        stack.callback(stack.enter_context(subprocess.Popen([self.tenure, "gateway", *flags])).kill)
        wait_until("the gateway listens", lambda: self.listens(ANY_KEY))
        return address

    def listens(self, node: int) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port + node)) == 0


def reserve_ports(stack: ExitStack) -> int:
    """The first of a row. They are bound but not listening, which keeps out everyone but the nodes."""
    for first in range(30_000, 32_000, PORTS):
        with suppress(OSError), ExitStack() as row:
            for port in range(first, first + PORTS):
                reservation = row.enter_context(socket.socket())
                reservation.bind(("", port))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            stack.push(row.pop_all())
            return first
    raise AssertionError("no row of ports is free")


@contextmanager
def dev_cluster(tenure: str, port: int, directory: Path) -> Iterator[Cluster]:
    flags = ["--compute", str(COMPUTE_NODES), "--port", str(port), "--dir", str(directory), "--size", "256MiB"]
    flags += ["--gateway-port", str(port + GATEWAY)]
    with subprocess.Popen([tenure, "dev", *flags], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield Cluster(process, tenure, port, directory)
        except BaseException:
            for log in sorted(directory.glob("**/*.log")):
                print(f"--- {log.name}", *log.read_text().splitlines()[-15:], sep="\n")
            raise
        finally:
            process.terminate()
