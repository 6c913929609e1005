#!/usr/bin/env python3
"""Checks `tenure changes` and `tenure standby` under steady writes, through joins, kills and a break.

It starts two clusters and an archiver. It fails if the consumer misses an acknowledged write or gets one out of order,
if the standby is not under 5 s behind once it has caught up, or if the promoted standby differs in any key.
"""

import argparse
import json
import re
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import IO, Any

CONNECTIONS, CHUNK = 8, 500
MOST_LAG = 5
VALUE = re.compile(rb'"value":"(\d{12})')


@contextmanager
def running(command: list[str], **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_for(condition: Callable[[], object], seconds: float, what: str) -> None:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            sys.exit(f"waited {seconds} s in vain for {what}")
        time.sleep(0.2)


class Cluster:
    def __init__(
        self, stack: ExitStack, tenure: str, directory: Path, port: int, size: str
    ) -> None:
        self.directory, self.gateway, self.seed = (
            directory,
            port - 1,
            f"127.0.0.1:{port}",
        )
        log = directory.with_suffix(".log")
        flags = [
            "--port",
            str(port),
            "--compute",
            "2",
            "--dir",
            str(directory),
            "--size",
            size,
        ]
        output = stack.enter_context(log.open("wb"))
        self.console = stack.enter_context(
            running([tenure, "dev", *flags], stdin=subprocess.PIPE, stdout=output)
        ).stdin
        wait_for(lambda: "is ready" in log.read_text(), 60, "a cluster")

    def order(self, line: str) -> None:
        assert self.console
        self.console.write(f"{line}\n".encode())
        self.console.flush()

    def connect(self) -> IO[bytes]:
        stream: Any = socket.create_connection(("127.0.0.1", self.gateway)).makefile(
            "rwb"
        )
        return stream  # type: ignore[no-any-return]

    def values(self, keys: int) -> Iterator[bytes]:
        with self.connect() as stream:
            for first in range(0, keys, CHUNK):
                stream.write(
                    b"".join(
                        b"GET k:%d\r\n" % key for key in range(first, first + CHUNK)
                    )
                )
                stream.flush()
                for _ in range(CHUNK):
                    head = stream.readline()
                    assert head.startswith(b"$"), head
                    yield b"" if head == b"$-1\r\n" else stream.readline()


class Load:
    """Write number N goes to key N modulo `keys`. One connection has each key, so no two of its writes are saved together."""

    def __init__(
        self, cluster: Cluster, keys: int, rate: int, seconds: int, value_bytes: int
    ) -> None:
        self.cluster, self.rate, self.padding = (
            cluster,
            rate,
            b"x" * max(value_bytes - 12, 0),
        )
        self.keys, self.began, self.seconds = keys, time.monotonic(), seconds
        self.acknowledged = bytearray(rate * seconds + CHUNK)
        self.threads = [
            threading.Thread(target=self.write, args=(it,), daemon=True)
            for it in range(CONNECTIONS)
        ]
        for thread in self.threads:
            thread.start()

    def write(self, connection: int) -> None:
        # A run that has failed stops its clusters. Any other break shows in the count of writes.
        with suppress(ConnectionError), self.cluster.connect() as stream:
            for first in range(
                connection * CHUNK, self.rate * self.seconds, CONNECTIONS * CHUNK
            ):
                time.sleep(max(self.began + first / self.rate - time.monotonic(), 0))
                if time.monotonic() > self.began + self.seconds:
                    return
                numbers = range(first, first + CHUNK)
                stream.write(
                    b"".join(
                        [
                            b"SET k:%d %012d%b\r\n" % (it % self.keys, it, self.padding)
                            for it in numbers
                        ]
                    )
                )
                stream.flush()
                self.acknowledged[first : first + CHUNK] = [
                    stream.readline() == b"+OK\r\n" for _ in numbers
                ]


class Consumer:
    def __init__(self, command: list[str], keys: int, writes: int) -> None:
        self.command, self.seen, self.newest = command, bytearray(writes), [-1] * keys
        self.repeated = self.disordered = 0

    def start(self, *flags: str) -> None:
        self.process = subprocess.Popen([*self.command, *flags], stdout=subprocess.PIPE)
        self.thread = threading.Thread(target=self.read, daemon=True)
        self.thread.start()

    def read(self) -> None:
        seen, newest, keys, rest = self.seen, self.newest, len(self.newest), b""
        stream: Any = self.process.stdout
        while chunk := stream.read1(1 << 20):
            lines, _, rest = (rest + chunk).rpartition(b"\n")
            for number in map(int, VALUE.findall(lines)):
                if seen[number]:
                    self.repeated += 1
                    continue
                self.disordered += number < newest[number % keys]
                seen[number], newest[number % keys] = 1, number

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        self.thread.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tenure", help="the binary")
    parser.add_argument("--rate", type=int, default=100_000, help="writes a second")
    parser.add_argument(
        "--keys", type=int, default=400_000, help=f"a multiple of {CONNECTIONS * CHUNK}"
    )
    parser.add_argument("--value-bytes", type=int, default=100)
    parser.add_argument(
        "--break-seconds", type=int, default=300, help="for which neither follower runs"
    )
    parser.add_argument(
        "--after-seconds",
        type=int,
        default=400,
        help="to catch up in; the last 20 are judged",
    )
    parser.add_argument("--port", type=int, default=12700, help="the first of 100")
    args = parser.parse_args()
    keys = args.keys
    if keys <= 0 or keys % (CONNECTIONS * CHUNK):
        parser.error(f"--keys must be a multiple of {CONNECTIONS * CHUNK}")
    with TemporaryDirectory() as name, ExitStack() as stack:
        work, size = (
            Path(name),
            f"{keys * (args.value_bytes + 100) * 3 // 2**20 + 512}MiB",
        )
        source = Cluster(stack, args.tenure, work / "source", args.port + 1, size)
        standby = Cluster(stack, args.tenure, work / "standby", args.port + 51, size)
        archive = str(work / "archive")
        following = [
            args.tenure,
            "standby",
            "--from",
            archive,
            "--cluster",
            standby.seed,
            "--rate",
            "1GiB",
        ]

        def start(command: list[str]) -> subprocess.Popen[bytes]:
            return stack.enter_context(running(command))

        def status(cluster: Cluster, *flags: str) -> Any:
            command = [
                args.tenure,
                "status",
                "--json",
                "--pool",
                (cluster.directory / "pool").read_text(),
                *flags,
            ]
            return json.loads(
                subprocess.run(command, capture_output=True, check=True).stdout
            )

        def lag() -> float:
            until = (status(standby, "--standby")["standby"] or {}).get("until")
            return time.time() - until if until else float("inf")

        archiving = [args.tenure, "archive", archive, "--cluster", source.seed]
        archiver = start(archiving)
        wait_for(lambda: Path(archive, "commits").exists(), 60, "the archive")
        writer, seconds = start(following), 20 + args.break_seconds + args.after_seconds
        feed = [
            args.tenure,
            "changes",
            "--from",
            archive,
            "--cursor-file",
            str(work / "cursor"),
        ]
        consumer = Consumer(feed, keys, args.rate * seconds + CHUNK)
        consumer.start()
        stack.callback(consumer.kill)
        wait_for(lambda: lag() < MOST_LAG, 60, "the standby's first copy")
        load = Load(source, keys, args.rate, seconds, args.value_bytes)

        def at(second: float, what: str) -> None:
            time.sleep(max(load.began + second - time.monotonic(), 0))
            print(f"{time.monotonic() - load.began:4.0f} s: {what}", flush=True)

        at(4, "two nodes join the source, and one the standby")
        source.order("add 2")
        standby.order("add 1")
        at(8, "a node of each is killed")
        source.order("kill compute-1")
        standby.order("kill compute-1")
        at(12, "the archiver and both followers are killed, and started again")
        archiver.kill()
        writer.kill()
        consumer.kill()
        archiver, writer = start(archiving), start(following)
        consumer.start()
        at(20, "both followers are killed, and the break begins")
        writer.kill()
        consumer.kill()
        at(
            20 + args.break_seconds / 2,
            "a node joins the source, and another is killed",
        )
        source.order("add 1")
        source.order("kill compute-2")
        at(20 + args.break_seconds, "the break ends")
        writer, resumed = start(following), time.monotonic()
        consumer.start()
        wait_for(
            lambda: lag() < MOST_LAG, args.after_seconds - 20, "the standby to catch up"
        )
        at(0, f"the standby has caught up, in {time.monotonic() - resumed:.0f} s")
        at(seconds - 20, "its lag is sampled")
        lags = []
        while any(thread.is_alive() for thread in load.threads):
            lags.append(lag())

        subprocess.run([*following, "--promote"], check=True)
        differing = sum(
            one != other
            for one, other in zip(
                source.values(keys), standby.values(keys), strict=True
            )
        )
        consumer.kill()
        consumer.start("--until", "now")
        consumer.thread.join()
        missed = (
            int.from_bytes(load.acknowledged) & ~int.from_bytes(consumer.seen)
        ).bit_count()
        writes, gaps = (
            load.acknowledged.count(1),
            status(source, "--archive", archive)["archive"]["gaps"],
        )
        print(
            f"{writes:,} writes were acknowledged, {writes / seconds:,.0f} a second. The archive has {gaps} gaps."
        )
        print(
            f"The consumer missed {missed}, got {consumer.disordered} out of order, and {consumer.repeated:,} again."
        )
        print(
            f"The standby was {min(lags):.1f} to {max(lags):.1f} s behind, and differs in {differing} of {keys:,} keys."
        )
        has_failed = (
            missed
            or consumer.disordered
            or consumer.process.wait()
            or differing
            or max(lags) >= MOST_LAG
        )
    sys.exit(1 if has_failed else 0)


if __name__ == "__main__":
    main()
