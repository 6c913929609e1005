#!/usr/bin/env python3
"""Times each type's commands on one collection of 10, 10,000 and a million members, in Tenure and in durable Valkey.

Each server has one serving thread and two copies. A cell is Tenure's figure and then Valkey's: thousands of commands
a second, and microseconds of the serving process's CPU for each. Needs a release build of tenure, and Valkey 9 on PATH.
"""

import argparse
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

SCRIPTS = Path(__file__).resolve().parent
VALKEY = SCRIPTS / "valkey-cluster.sh"
# valkey-benchmark puts a number below the size here, in twelve digits.
ANY = "__rand_int__"
SAME = "__rand_1st__"
VALUE = "v" * 32

# The command that fills each type, and its arguments for the member of a number.
FILLS: dict[str, tuple[str, Callable[[int], str]]] = {
    "zset": ("ZADD k", lambda number: f"{number} {number:012}"),
    "geo": ("GEOADD k", lambda number: f"{13 + number * 0.618034 % 0.3} {52 + number * 0.414214 % 0.2} {number:012}"),
    "set": ("SADD k", lambda number: f"{number:012}"),
    "hash": ("HSET k", lambda number: f"{number:012} {VALUE}"),
    "list": ("RPUSH k", lambda _: VALUE),
    "stream": ("XADD k", lambda number: f"{number}-1 field {VALUE}"),
}
# Each leaves the size about as it was.
CASES = {
    "zset": [f"ZSCORE k {ANY}", f"ZRANK k {ANY}", f"ZRANGE k {ANY} +inf BYSCORE LIMIT 0 10", f"ZADD k {ANY} {ANY}"],
    "geo": ["GEOSEARCH k FROMLONLAT 13.15 52.1 BYRADIUS 500 m ASC COUNT 20"],
    "set": [f"SISMEMBER k {ANY}", "SRANDMEMBER k", f"SREM k {SAME} ; SADD k {SAME}"],
    "hash": [f"HGET k {ANY}", f"HSET k {ANY} {VALUE[12:]}{ANY}"],
    "list": ["LRANGE k 0 9", "LINDEX k MIDDLE", f"RPUSH k {VALUE} ; LPOP k"],
    "stream": ["XREVRANGE k + - COUNT 10", f"XADD k MAXLEN SIZE * field {VALUE}"],
}


def ask(port: int, *words: str, piped: str = "") -> str:
    command = ["valkey-cli", "-p", str(port), *words]
    return subprocess.run(command, input=piped, capture_output=True, text=True, check=bool(piped)).stdout


def cpu_seconds(process: int) -> float:
    user, system = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def fill(port: int, kind: str, size: int) -> None:
    (start, member), at_once = FILLS[kind], 1 if kind == "stream" else 500

    def commands() -> Iterator[str]:
        yield "DEL k"
        for first in range(0, size, at_once):
            yield " ".join([start, *map(member, range(first, min(size, first + at_once)))])

    ask(port, "--pipe", piped="\r\n".join(commands()) + "\r\n")


def measure(port: int, process: int, case: str, size: int, requests: int) -> tuple[float, float]:
    words = case.replace("MIDDLE", str(size // 2)).replace("SIZE", str(size)).split()
    flags = f"-p {port} -r {size} -n {requests} -c 16 -P 32 -q".split()
    began, cpu = time.monotonic(), cpu_seconds(process)
    subprocess.run(["valkey-benchmark", *flags, "--", *words], check=True, stdout=subprocess.DEVNULL)
    return requests / (time.monotonic() - began) / 1e3, (cpu_seconds(process) - cpu) / requests * 1e6


def print_table(servers: dict[int, int], options: argparse.Namespace) -> None:
    """`servers` has the serving process of each port."""
    print("| Members | " + " | ".join(f"{size:,}" for size in options.sizes) + " |")
    print("|---" * (1 + len(options.sizes)) + "|", flush=True)
    for kind in options.types:
        cells: dict[str, list[str]] = {case: [] for case in CASES[kind]}
        for size in options.sizes:
            for port in servers:
                fill(port, kind, size)
            # Changes come first, so that reads meet the buffers of a collection that is in use.
            for case in reversed(CASES[kind]):
                figures = (measure(*server, case, size, options.requests) for server in servers.items())
                (rate, cpu), (their_rate, their_cpu) = figures
                cells[case].append(f"{rate:.0f} / {their_rate:.0f}; {cpu:.1f} / {their_cpu:.1f}")
        for case, row in cells.items():
            name = ", ".join(f"`{command.split()[0]}`" for command in case.split(";"))
            print(f"| {name} | " + " | ".join(row) + " |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenure", type=Path, default=SCRIPTS.parent / "target/release/tenure")
    parser.add_argument("--types", nargs="+", choices=CASES, default=list(CASES), help="default: all")
    parser.add_argument("--sizes", nargs="+", type=int, default=[10, 10_000, 1_000_000])
    parser.add_argument("--requests", type=int, default=200_000, help="for each figure")
    parser.add_argument("--port", type=int, default=7400, help="the first of twenty")
    parser.add_argument("--dir", type=Path, default=Path(), help="where the servers' files go for the time")
    options = parser.parse_args()
    ports = [options.port + 10, options.port]
    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir))
        environment = os.environ | {"VALKEY_DIR": f"{directory}/valkey", "VALKEY_PORT": str(ports[1])}
        stack.callback(lambda: subprocess.run([VALKEY, "stop"], env=environment, check=True))
        subprocess.run([VALKEY, "start", "1", "durable"], env=environment, check=True)
        flags = f"--compute 1 --port {ports[0]} --cache 1GiB --size 1GiB".split()
        tenure = subprocess.Popen([options.tenure, "dev", *flags, "--dir", f"{directory}/tenure"], stdout=subprocess.DEVNULL)
        stack.enter_context(tenure)
        stack.callback(tenure.terminate)
        while "cluster_state:ok" not in ask(ports[0], "CLUSTER", "INFO"):
            if tenure.poll() is not None:
                parser.exit(1, "tenure dev has ended\n")
            time.sleep(0.1)
        ours = subprocess.check_output(["pgrep", "--parent", str(tenure.pid), "--full", " compute "])
        theirs = Path(f"{directory}/valkey/{ports[1]}/pid").read_text()
        print_table({ports[0]: int(ours), ports[1]: int(theirs)}, options)


if __name__ == "__main__":
    main()
